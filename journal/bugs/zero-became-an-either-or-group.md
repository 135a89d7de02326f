# A 0 under Either/Or became a group

**Found by** a separately run test.

**How it showed.** Three plain bids of 500 joined a group named "0". Their client bought one lot, and a rival bought two at 150.

**Cause.** The column had its own list of words for yes and no.

**Fix.** 0 is no group. `NA`, `TBC`, and a 1 in a column of zeros and ones are refused.

**Cost.** No file can name a group 0.

**Tests.** `CarelessFilesApiTest.aZeroIsNoGroup`.
