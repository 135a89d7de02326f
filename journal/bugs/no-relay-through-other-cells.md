# A gateway that reached only other cells lost its bids

**Found by** the simulator, in seed 85 with only `UNREACHABLE`.

**How it showed.** A gateway had reached none of its cell's ledger nodes for 5 s, though another cell's could reach both it and them. A bid that it read in time got `closed`.

**Cause.** A lane relays only through nodes that it has links to, and it keeps none to a cell in which it has no bidders. It threw away the other cells' part of each list of nodes.

**A wrong turn.** The check was changed to count no such relay, on the ground that no gateway is told of one. That excused the bug by its cause, and has been undone.

**Fix.** While no majority of its cell answers, a lane links to four nodes of other cells, and the usual search for a relay goes on through those. A link that carries a relay is kept until a direct one is back.
The list that comes as a link opens was not enough, since it is empty or short in a young cluster. So each cell's list now also names four nodes of other cells. Each cell has its own four, and they seldom change.

**Cost.** While a cell is down, each of its gateways' lanes holds four links to other cells.

**Tests.** `GuestTest.aGatewayThatReachesOnlyAnotherCellIsRelayedByThat`, of which four cases in six failed before. Seed 85 passes, but takes another course now, and so proves nothing.
`aGatewayThatIsCutOffFromItsOwnCellAdvisesBiddersToMove` must now cut the cells apart too, or its gateway is not cut off.
