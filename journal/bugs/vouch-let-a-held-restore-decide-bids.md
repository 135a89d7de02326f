# A vouch let a restore that was still held decide bids

**Found by** reading, and shown by a unit test.

**How it showed.** A [held restore](restored-on-every-machine.md) answers a new bid with an unrecorded 503, since another restore of the same backup may be selling. After a vouch on top of it, the same bid got a final `paused`.

**Cause.** A vouch moves the restore's record aside, and a bid looked only at the current one.

**Fix.** A bid looks at both. A new field of the restore's record marks the rule, so a restore by an earlier build replays as before.

**Cost.** The path of a bid reads one more flag.

**Test.** `LostHistoryTest.norDoesItDecideOneAfterAVouch`.
