# After a clock jumped, a clerk's waiting bid was protected for only 2 s

**Found by** a separately run test of the fix that had caused it.

**How it showed.** A telephone bid waited behind its clerk's long poll, just after the gateway's clock had been stepped. The lot closed without it.

**Cause.** While the clock was in doubt, every pipelined bid got a short hold in place of whatever it was due.

**Fix.** That hold becomes the clerk's as soon as a token shows one, at once or when the doubt is over.

**Cost.** The tokens are checked four times a second meanwhile.

**Test.** `KeyWaitApiTest.aClerksPipelinedBidKeepsItsSaleOpenThoughTheClockWasInDoubt`.
