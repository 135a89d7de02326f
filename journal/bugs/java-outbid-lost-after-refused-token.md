# The Java client lost `outbid` when a renewed token was refused once

**Found by** a separately run test of the clients with expiring tokens.

**How it showed.** A leader's token expired, she was outbid, and her first new token had expired too. No `outbid` ever came.

**Cause.** A refused `auth` makes the gateway forget who led. The client still expected that connection to send the notice, and so ignored the standing.

**Fix.** After any sign-in the client reports a lost lead from the standing. It cannot tell a lapse, after which the gateway sends its own notice, from a
refusal, since both are 401. So it drops a notice that a standing has already covered.

**Test.** `LotStreamLeadTest.reportsOnceALeadThatWasLostWhileSignedOut`.
