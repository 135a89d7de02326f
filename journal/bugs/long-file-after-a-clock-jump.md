# A long file of bids was refused just after a clock jumped

**Found by** reading the fix for short files.

**How it showed.** For 1.5 s after its gateway's clock jumped, a file of over 256 KiB got 503, and no end moved for its retry.

**Cause.** Only staff may send a long body, so its token is checked before it is read. That check did not wait for the clock, as the later one does.

**Fix.** While the clock is in doubt such a file is read, and then waits as a short one does. No sender can bring the doubt about.

**Cost.** For that time anyone can send a long body. It takes the room for the public's requests, so staff lose none.

**Test.** `KeyWaitApiTest.aLongFileOfBidsIsReadWhileTheClockIsInDoubt`.
