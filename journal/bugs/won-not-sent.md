# A buyer's stream was not told `won`

**Found by** separately run tests of the clients and of the record.

**How it showed.** No `won` came after an adjustment to a bidder who had heard anything at the closed version, nor to one who had
been outbid on a lot that she did not watch. A stream that led on 2,100 lots heard of 2,000.

**Cause.** Notices were ordered by version, which an adjustment keeps. An unseen watch ended at the first `outbid`, and such
watches were silently capped.

**Fix.** Notices are ordered by version and adjustments, and a winner who loses the lot by an adjustment gets `outbid`. An unseen
watch lasts until the close. Only the lane's room limits them, and the client is told when there is none.

**Cost.** A lot on which a stream has led stays followed until it closes.

**Tests.** `StreamStandingTest`.
