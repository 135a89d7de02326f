# A crowd reading one catalogue got no pages, and made other sales unreadable

**Found by** a separately run test of the cluster under stress.

**How it showed.** 20 visitors got 358 pages a second and 3,000 got none. Another sale's catalogue was unreadable for 65 s after they left.

**Cause.** Each shard kept 100,000 reads in one queue with no deadline, and worked through those that their gateways had given up.

**Fix.** In `ReadTurns`, each caller in each sale takes turns, and everyone with no token counts as one caller. A read that has waited
a second for its turn is refused. 3,000 visitors now get 505 pages a second where 20 get 531, and the other sale is not delayed.

**Cost.** None seen. A confirmed read no longer needs a second round of heartbeats when it misses its turn.

**Tests.** `ConfirmedReadsTest.aCrowdDelaysNeitherAnotherSaleNorStaff` and `readsThatNobodyWaitsForAnyMoreAreNotWorkedThrough`.
