# Owners on slow disks kept resigning in favour of dead nodes

**Found by** `SlowDiskTest.slowDisksElectASuccessorAndKeepIt`, when a change to founding shifted its random draws. It had passed by luck.

**How it showed.** Two of five nodes were dead, and the rest took up to 1.3 s a sync. Each new owner resigned after a second, so
a shard had an election every 3.9 s and never served. Only the simulator has shown it.

**Cause.** An owner that is 1 s into a sync resigns if a quorum of the others may be twice as fast, and it
[takes those that it cannot hear to be fast](no-election-on-slow-disks.md). One faster disk and the two dead nodes made such a
quorum. Nothing remembered that the guess had just been proved wrong.

**Fix.** An owner that was elected although its disk was already suspect makes that guess only 5 s into a sync. It still resigns
after 1 s to a faster quorum that it can hear. Dropping the guess altogether would let such an owner hang for ever.

| 200 seeds of that case | Every shard owned within 10 syncs | Later | Not within 60 s |
|---|---|---|---|
| Before the change to founding | 173 | 12 | 15 |
| After it | 169 | 11 | 20 |
| With the fix | 200 | 0 | 0 |

**Wrong guess.** It looked like the tail of a randomised election against too tight a limit. The histogram showed a second peak at "never".

**Cost.** A suspect owner that hangs while it cannot hear some followers is replaced after 5 s instead of 1 s. Syncs of over 5 s can still repeat the cycle.

**Test.** `SlowDiskTest.aSlowOwnerStopsResigningToLostNodes` keeps the faster node from winning. Without that, a script passed on the old code, and so did 24 more seeds.

**In 0.6.0.** The fixed 5 s was the cause of what remained. The owner now guesses only once a sync has also taken twice as long as those with which it won, so the cycle ends at any steady speed.
One that hangs is replaced that much later, if it cannot hear a faster quorum. `SlowDiskTest.soDoesOneWhoseEverySyncTakesOverFiveSeconds` shows it at 5.5 and 8 s.

The earlier test of this bug only asked that tokens stop changing. It was once satisfied by a cluster with no owner at all, so the new one asks for owners too.
