# A seller whom both files named under Vendor Code could bid on their own lot

**Found by** a separately run test of imports.

**How it showed.** A catalogue and a list of bidders both had `V7` under `Vendor Code`. That bidder's bid on that lot got 201. The catalogue's summary named the column as unused.

**Cause.** Each kind of file had its own list of headings for the consignor, and the catalogue's was shorter.

**Fix.** They share the headings for codes. A catalogue reads such a column if it has no Consignor, Seller or Vendor.

**Cost.** Importing such a file again gives its lots consignors, and is refused if one of them has closed. A code that is also another bidder's id names that bidder,
as under any heading. Two columns of codes are refused until one is renamed.

**Test.** `CatalogueTest.aSellersCodeIsTheConsignorAndBesideANameOneMustBeSkipped`.

**Rejected.** Treating the headings as one field would refuse every catalogue that has both `Vendor` and `Vendor Code`. There `Vendor` still counts, and the code is named as unused,
so the list of bidders must give the text under `Vendor`.

That was the wrong choice, since the seller could still bid. Since 0.5.0 such a catalogue is refused until [one of the two is skipped](../unknown-columns.md).
