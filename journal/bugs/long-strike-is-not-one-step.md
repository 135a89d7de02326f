# A bar, a settlement and the feeds could fall inside a long strike

**Found by** a review, which ran 3,000 more seeds of the simulator, and a separately run test of closing.

**How it showed.** A bar in the middle of a strike of 6,000 bids left a price of 100,001, where a bar before it gives 100 and one after it 599,901.
In 21 seeds the void was booked while its lot still showed as open. Webhooks were sent the replay as it went.

**Cause.** Only bids, staff's commands and reads of the sale knew to wait. What concerns a whole house, or the queue of settlements, never looked at the sale.

**Fix.** From format 5 the shard's record lists its strikes, each with the position at which its events begin.

| Who | What happens meanwhile |
|---|---|
| A house's changes | They are not copied. The owner logs them again for as long as the shard is behind |
| Feeds and webhooks | They end before the strike's first event. A sale's own feed waits only for its own strike |
| The void, and the shard's later settlements | `lastSettlement` stops short of them, so they are delivered only once the strike's last step is archived |

At first the void only waited for the owner to finish the strike. The seeds still failed, because the archive could then hold the first step alone when the void was booked.

Finishing the strike before a bar, as a booking does, was not chosen. With 30,000 bids that entry would hold up every sale of the shard for over 300 ms.

**Cost.** The shard's new settlements, and the house's changes, feed and webhooks in that shard, wait for the strike, about a second for 30,000 bids.

**Tests.** `LongStrikeTest`, and the simulator's seeds with corrections.
