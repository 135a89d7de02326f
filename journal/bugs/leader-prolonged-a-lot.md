# On slow disks a leader could keep a lot open

**Found by** reading the cost of [an earlier fix](lot-ends-before-price-is-seen.md), and shown in the simulator.

**How it showed.** With commits of 0.6 s, a leader who raised their maximum once a second moved a hard close by 32 s, which was for as long as they went on.

**Cause.** Every slow receipt near the end counted as news that rivals must have time to answer. A raised maximum shows them nothing.

**Fix.** `SlowNews` remembers the price of each ending lot's last slow receipt, and gives time back only for another price.

**Cost.** The first slow raise at a price still extends the lot once, for each owner. Knowing that exactly would need the price before every bid, on the path of all bids.

**Test.** `ProlongingTest`.
