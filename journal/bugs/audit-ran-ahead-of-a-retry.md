# The simulator's audit ran ahead of a bidder's retry

**Found by** the first run of 3,000 seeds with corrections for the gate. One broke `EVERY_EVENT`: a lot's feed was not its history. The fault was in the simulator.

**Cause.** A bidder had been told `no_quorum` four times, and was waiting to retry. No request of theirs was in flight or in doubt, so the audit began, and read the history of a lot that was already void and settled.
The retry's refusal then became the lot's 21st event, which the feed rightly had.

**Wrong guess.** A read of the feed that was under way when the audit began would have left the feed short. But the feed was the longer of the two.

**Fix.** The audit waits until every bidder who retries has an answer. That is stricter, since those answers are now also compared with the history.

**Test.** The seed passed with that change alone. The gate plays 3,000 seeds with corrections.
