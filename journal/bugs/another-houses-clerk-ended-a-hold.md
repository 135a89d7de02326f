# Another house's clerk ended a bid's hold

**Found by** a separately run test of [pipelined bids](bid-behind-another-houses-write.md).

**How it showed.** A telephone bid was pipelined behind a long poll by another house's clerk. It was read 3 s before the end, and got `closed`.

**Cause.** The hold was made in the name of the first clerk whose token covered the sale, as any house's house-wide token does. The ledger then named another house, and the hold was released.

**Fix.** Only a clerk of the bid's own house is chosen. The ledger is still asked whose sale it is.

**Test.** `BidDatesTest.aClerksBidKeepsItsDateBehindAnotherHousesClerk`.
