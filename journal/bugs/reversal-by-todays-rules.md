# A receiver that was upgraded late kept wrong balances

**Found by** a separately run test of the upgrade to 0.7.0.

**How it showed.** A house's bundled receiver of 0.6.0 booked a royalty of 400 as premium. It was upgraded, and the sale was cancelled. That left `premium` at -400 and `charge:royalty` at 400.

**Cause.** A reversal was worked out afresh from the stored body, by the present release's rules.

**Fix.** It negates the sums of the rows that were posted for that settlement, so the next adjustment also mends an earlier wrong reversal. The upgrade's steps name houses' receivers.

**Test.** `ReceiverTest.anAdjustmentReversesWhatAnEarlierReleasePosted`.
