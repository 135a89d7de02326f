# A bid lost behind a read that was sent as a POST

**Found by** a separately run test of [pipelined bids](waiting-bids-lost-their-turn.md).

**How it showed.** A viewer's long poll of the feed, by `POST`, was ahead of a bid on one connection. The bid came 4 s before the end, and got `closed`.

**Cause.** A bid waited behind every write with a good token but for a few that were listed, and only a clerk's write protected it.

**Fix.** The list is turned round. A bid waits only for a clerk's write, a bid or a registration.

**Cost.** None is known.

**Test.** `BidDatesTest.aBidOvertakesAViewersPost`.
