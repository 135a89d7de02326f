# The book hid the either/or group of a raised bid

**Found by** a separately run test.

**How it showed.** A file raised an either/or bid and left its Either/Or cell empty. The group stayed in force, but the auctioneer's book no longer showed it.

**Cause.** The line showed only what the last bid had named.

**Fix.** If that named none, the line shows the client's group for the lot.

**Cost.** None.

**Test.** `CarelessFilesApiTest.theBookShowsTheGroupOfABidThatAFileRaisedWithoutNamingIt`.
