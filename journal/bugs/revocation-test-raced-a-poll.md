# A revocation test raced the gateway's poll

**Found by** the gate, on a busy machine.

**How it showed.** `StreamRevocationTest.afterACutBidsWaitUntilTheListHasBeenReadAgain` got `token_revoked` where it expected nothing yet.

**Cause.** The test was wrong. It holds the sale's owner but not the directory, which the gateway polls in real time. A poll that fell between the revocation and the test's ping rightly told the stream. A pause of 1.5 s there gave the same failure.

**Fix.** The test revokes after it has seen that both bids wait, and still before the cut ends. Its assertions are unchanged, and it passes with that pause too.

**What did not find it.** The gateway's tests had just passed under `stall.py`. The window is a few milliseconds, so a freeze every four seconds seldom falls in it.
