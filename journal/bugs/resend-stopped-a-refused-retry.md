# A resend stopped the retry of a refused adjustment

**Found by** a separately run test of the houses' connectors.

**How it showed.** A receiver answered an adjustment with 422. After `gavel resend`, it got no call for that sale again.

**Cause.** The wait was circular. The dispute held the resent close, and the adjustment, whose retry alone could end the dispute, waited for that close. A refused re-offer could wait for a resent cancellation in the same way.

**Fix.** A dispute does not hold what a refused charge waits for. That charges for no other goods than the retry itself does.

**Test.** `ResentDisputesTest.aResendDoesNotStopTheRetryOfARefusedAdjustment`.
