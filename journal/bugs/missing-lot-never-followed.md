# A leader could get no notices for a lot that had just been missing

**Found by** reading, while looking for [another bug](close-not-shown.md).

**How it showed.** Only in a test: a stream watched a lot before it existed, bid on it within 2 s of that, and was never told `outbid`.

**Cause.** An owner with many watches answers that a lot is missing without following it, and the lane keeps that feed for 2 s. A `watch` asks
the owner again, but the unseen watch that follows a receipt did not.

**Fix.** It asks again if the feed's lot was missing.

**Cost.** One request, in that case alone.

**Test.** `StreamNoticeTest.aLotThatWasMissingIsAskedForAgainForItsLeader`.
