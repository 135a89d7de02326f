# A refused new sale is told that there is no quorum

**Found by** separately run tests of houses' recoveries and of disk shares. It is open, and no fix has been tried.

**How it showed.** A house that was held by a recovery, or had had its share of a disk, got `no_quorum` for a new sale while bids were taken. `recovering` or `too_large` is due. Past its share, a house also gets 413 when it lifts a bar.

**Cause.** The directory gives its reason, but `Located` has no field for one. The gateway hears only that the directory is unavailable, and asks again until its time is up. A lifted bar adds to the house's history, so it counts like any other change.

**Tests.** `HouseLimitsIT` pins the held house, and `DirectorySharesTest` the other two.
