# After a resend, a charge waited for itself

**Found by** a separately run test of the houses' connectors.

**How it showed.** A lot was sold, cancelled and sold again while the receiver was down, and the operator ran `gavel resend`. The second sale never settled, and the status was healthy.

**Cause.** A resend notes the shard's last sequence as that of the cancellation's copy. With the cancellation still pending it made no copy, so the note named the re-offer's own charge, which waits for it.

**Fix.** The reader checks that the sequence is of an adjustment of that lot. Mending the writer would have needed a new format, and left stuck what 0.5.0 has stored.

**Test.** `AfterSaleTest.aResendWhileACancellationIsPendingDoesNotMakeTheReofferWaitForItself`.
