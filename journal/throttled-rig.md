# A rig for throttled machines

**Problem.** On loopback a two-core gateway shows a price to 12,500 pages in 150 ms at p99, and on small separate machines it took 875 to 1,155. In [the first tunnel](../experiments/tunnel)
the bare loop itself took about 600 ms, because the clients' TCP ran on the gateway's cores, and that hid the gap.

**Chosen.** [`bench/throttled`](../bench/throttled.d/README.md) gives the tunnel's far end a core of its own, and freezes gateway and tunnel together past a quota.
Its prototype's floor had a p99 of 219, 201 and 224 ms at a quota of 1, like the real machines'. This version has so far run only on three busy cores, which shows that it works and gives no figure.

The prototype played its pages with a C program that checked no promise. That was left out, so a figure always comes from `gavel load`.

**The fleet's floor** wrote to one machine, while a gateway's pages are on many. On three small machines a bare loop made 77 to 106 thousand writes a second to one machine, and 55 to 64 to twelve,
or 83 to 99 in order of address. So each loop now writes to all its evening's watchers' machines, in either order. That has been rehearsed in network namespaces, with two writers and three readers.

## What the load tool costs

With 25,000 pages on two gateways, its workers kept 2.8 to 3.3 cores busy in [six runs](cost-of-making-room.md), and none stalled for over 25 ms. Those runs did not count writes, so `states_per_s` now does.
One profile of a watchers' worker, on a busy machine, was flat: 48% Java, 32% the kernel and 15% BoringSSL, with no symbol over 2.3%.

## What pages read in a storm

**The wrong guess** was that a page makes two reads after each bid. By the code, a refusal causes none, and about one bid in twenty is accepted. Those six runs had 3,710 to 3,910 reads for 1,667 bids.
By arithmetic, most are not the bidders': 25,000 pages that read their registration once a minute make 420 a second, and the flaky pages' 500 redials make two each.
