# The console drew its reserve afresh five times a second

**Found by** a browser test that failed once on a busy machine, saying that the auctioneer's reserve was out of sight after a resize.

**Cause.** The resize was a wrong guess. Every frame replaced the badge with a new one, and a test that found it in one frame and measured it in the next measured an element that had left the page. The badge is in a live region, so a screen reader was also told of it at every frame.

**Fix.** The badge stays, and only its text changes.

**Test.** "a long title and a message hide nothing that the room or the auctioneer needs" now holds the badge through a bid. It failed at that point without the fix.
