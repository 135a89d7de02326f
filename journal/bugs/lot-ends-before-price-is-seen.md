# With slow disks a lot ended before its watchers had seen the last price

**Found by.** It was a known limit. A separately run test then showed it on real processes.

**How it showed.** With syncs of 0.6 s and a soft close of 0.5 s, `outbid` came after the extended end.

**Cause.** A soft close runs from the bid's stamp, and nobody sees the bid until it has committed.

**Fix.** `SlowNews` has a short gap logged when a bid is accepted in a lot's last 2 s and took 0.5 s to commit, or 1.5 s from
its reading. Only accepted bids count, so slow disks alone hold nothing open.

**Cost.** While all disks are slow, a hard close acts like a soft one of 2 s.
A watcher who is slow for another reason is not waited for: nothing tells them from one who has gone.

**Test.** `FinalEndTest.aRivalCanAnswerABidThatWasSlowToCommit`.
