# A lead that 0.7.0 put back still used its bidder's limit

**Found by** a separately run test, whose model followed 200 random sales across the upgrade.

**How it showed.** A lot with a leader was put back under 0.7.0. After the upgrade her sealed bid on another lot was dropped as over her limit, though the rules now say that such a lead uses none.

**Cause.** Format 7 rests a lead when its lot is put back, and an upgrade visits no lots.

**Fix.** Each command on a sale with a sealed book first searches up to 2,000 of its lots for such leads, until all have been searched. Resting them only at the next opening would have left bids refused until then.

**Cost.** Each bid tests one more flag of its sale. A sealed sale that has started is read once. One of over 2,000 lots needs several commands before all of its leads rest.

**Test.** `StandingsTest.aLeadThatWasPutBackInFormat6RestsAfterTheUpgrade`.
