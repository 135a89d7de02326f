# A late bid made a waiting bid lapse in a long chain

**Found by** reading.

**How it showed.** Six hundred clients' waiting bids outbid each other in turn, which takes several entries. A late bid on the last lot was refused as `closed` meanwhile, and the last client's bid then lapsed.

**Cause.** Closes waited for the queue, but refusals did not, and an end that anyone has been told of cannot move.

**Fix.** A bid on a lot whose end is final waits while the queue holds a client who was freed before that end. The owner logs it again at once, and each such entry works on the queue. A waiting bid that extends its lot takes the closing group along under the same rule.

**Cost.** Such a refusal comes a few entries later. Every bid tests one empty map.

**Test.** `WaitingDatesTest.noBidIsRefusedAsLateWhileALongChainMayReachItsLot`.
