# A crowd that came back in waves moved ends half as far again

**Found by** a restart of every server at full size. Most pages were back after 33 s, yet about half of the sales had lots that closed at 198 to 208 s.

**Cause.** A pause of 2 s between gaps began a new outage in the shard's state, so each sale forgot how far it had been moved. But the doors allow a crowd to pause for 10 s, and their next gap still ran from the fault. So the whole outage was given back again.

**How it was traced.** Other sales' ends were at 138 s, which is twice 69 s, and these were at three times that. No log says when a door was jammed, so the full-size run cannot confirm the waves. In the simulator, a jam every 9 s until 63 s moved the end by 203 s.

**Fix.** A gap whose trouble began before the last outage ended joins that outage. This is part of format 7.

**Test.** `JammedDoorsTest.aCrowdThatComesInWavesEarnsNoMoreThanOneThatNeverPauses`, which allows 128 to 142 s.

**Not traced.** What jammed a door of that run as late as 69 s.
