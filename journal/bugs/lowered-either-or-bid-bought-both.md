# A client who lowered an either/or bid bought both lots

**Found by** a separately run test of format 7's fixes.

**How it showed.** Ada cancelled her sealed bid in order to leave less, as Gavel told her to. She was sold both lots of her group. Release 0.7.0 sold her one.

**Cause.** A new fix took a lot out of its group at any cancellation, but a bidder has no way to name a group.

**Fix.** Only a cancellation by staff takes the lot out.

**Cost.** A client whose lot is in a group by mistake must ask staff.

**Tests.** `StandingsTest.aCancelledBidLeavesItsGroupOnlyIfStaffCancelIt`, `TwinTest`.
