# Rows above a second, fuller header were dropped

**Found by** a separately run test of imports.

**How it showed.** Two lists were pasted together, and the second had one more column. 5 of 45 lots were saved, with 200. A header
repeated in capitals became an approved bidder.

**Cause.** The best-scoring of the first 50 rows was the header, and all above it was a title.

**Fix.** `Layout` refuses a second header that differs, above or below, and a row above the header that has every required cell with
numbers where the data has them. A header repeated in another case is skipped.

**Cost.** A bidder whose id is a heading, such as `account`, is refused.

**Test.** `TwoReadingsTest.aSecondHeaderDropsNoRows`.

**Not done.** Taking the first row with every required heading would take a title such as `Account` for the header of a list of
bidders. Looking for headings in every cell would refuse `ann,Bidder,Approved`, so only the first required column is looked at. Bidders
with ids that are not numbers, above the only header, passed for a title [until 0.5.0](../unknown-columns.md#rows-above-the-header).
