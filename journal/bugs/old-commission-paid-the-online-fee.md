# A commission from 0.6.0 paid the online fee

**Found by** a separately run test of the upgrade.

**How it showed.** A house added a fee for bidding online after its upgrade. Buyers whose commissions were older were booked for it.

**Cause.** A missing `ChargedAs` meant both "online" and "from before format 6".

**Fix.** From format 7 a lead always records it. Where it is missing, `Standings` reads the source from the bid's event: at a close, in an adjustment and in a replay. The other fields of formats 5 and 6 were read for the same mistake. Only the count of second offers has it, and that is still open.

**Cost.** Three bytes in a lot's record. Closing a lot that was led before format 7 reads back to its leading bid, if the sale has other charges. A bid over 25,000 moves back bears no charge by source. Charges that 0.7.0 booked need an adjustment.

**Tests.** `StandingsTest.aCommissionFromFormat5PaysNoOnlineFeeAtTheCloseOrInAnAdjustment`. `TwinTest` finds it too, but only in about one seed of a few hundred.
