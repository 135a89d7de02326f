# A survey's fetch could start over for ever

**Found by** a separately run test.

**How it showed.** One ledger was absent, and another came back empty on links of 100 Mbit/s. Twelve shards with 2 MB of log each took no bid for the 60 s that the test waited.

**Cause.** The fetch was repeated every 175 ms, and each repeat brought another 256 KiB. The copies filled the link, a reply came late, and the next round began again at the commit index, which cannot move without a leader.

**Fix.** `LogFetch` never repeats a request. It begins where the two logs meet, so the log itself keeps what was fetched. Its patience is four times the last reply's time, and doubles when it runs out. Replies grow while the link has room. On real processes the same case ended in 7.5 s.

**Cost.** A request that is lost with no broken link costs 0.7 s or more, where it cost 0.2 s.

**Tests.** `ServingQuorumTest.anEmptyDiskFetchesTheLogOverANarrowLink` failed before, and `anEmptyDiskFetchesTheLogFromFarAway` took 26 s. `aNodeFetchesOnlyWhatItsOwnDiskLacks` guards the starting point.
