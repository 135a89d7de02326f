# A crowd in one sale shut out other sales' reads

**Found by** a separately run test of the clients, and by reading.

**How it showed.** 3,000 signed-in bidders searched one catalogue. Every list of bidders that staff of other sales on that node asked for got
503 after a second. With no tokens, the same crowd delayed nobody.

**Cause.** `ReadTurns` went round the callers, so each token had as many turns as another whole sale. Its room had the same flaw: all
who had no token shared 24 MB across sales, and a watch has no token, so strangers' lists in one sale could keep out the watches of all.

**Fix.** Turns go round the crowds (one house's role in one sale), and then round the callers in each. A crowd may hold only as much room as it
leaves free, so some is left for a newcomer however many crowds there are. Lists and other reads count as separate crowds.

The first fix left the house out, and a separately run test then shut a sale's admin out with 3,000 admins of another house.

**Cost.** One sale's bidders can have 24 MB of reads waiting, not 48. A few more map operations for each read.

**Limit.** A lane asks once for all who watch a lot, so the owner cannot tell bidders' watches from strangers' within one sale.

**Tests.** `ConfirmedReadsTest.aSignedInCrowdDelaysNeitherAnotherSaleNorStaff`, `anotherHousesStaffDoNotDelayASalesOwn` and `strangersWhoTakeAllThatTheyCanLeaveRoomForOtherWatches`.
