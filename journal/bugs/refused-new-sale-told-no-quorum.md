# A refused new sale is told that there is no quorum

**Found by** separately run tests of houses' recoveries and of disk shares. 

**How it showed.** A house that was held by a recovery, or had had its share of a disk, got `no_quorum` for a new sale while bids were taken. `recovering` or `too_large` is due. Past its share, a house also gets 413 when it lifts a bar.

**Cause.** The directory gave its reason as "unavailable", which each node retries and then replaces with its own words, and `Located` had no field for one. A lifted bar added to the house's history, so it counted like any other change.

**Fix.** The directory refuses, with the API's code, and `Located.refusal` carries that. Its status stays `UNAVAILABLE`, so a gateway of 0.6.0 behaves as before. A bar that exists can always be lifted, which adds at most one change for each bar.

**Cost.** The answer is immediate. So a new sale within a report's age of a recovery's end, about 250 ms, gets a 503 to retry, where the gateway used to wait it out.

**Tests.** `DirectorySharesTest` has the share and the bar, and `HouseRecoveryIT.noHouseTakesTheIdOfASaleThatAHeldHouseMayHaveLost` the held house.
