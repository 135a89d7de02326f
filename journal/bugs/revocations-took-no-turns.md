# Reading the list of revocations took no turns

**Found by** reading, when [a house's other lists got theirs](house-lists-stopped-bids.md).

**How it showed.** In a test, the directory's owner took on 2,048 of one house's reads at once, on the thread that orders bids.

**Cause.** Staff's reads and a gateway's own pulls were the same question, and the pulls must not wait.

**Fix.** Staff's name their house, and go through `ListTurns`. An owner of the last release ignores the name.

**Cost.** A crowd of one house's readers gets 503 `overloaded`.

**Test.** `HouseListsTest.staffsListsOfRevocationsTakeTheirHousesTurnsAndAGatewaysOwnTakesNone`.
