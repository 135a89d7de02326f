# How a broadcaster's watcher bids

**Problem.** A [broadcaster](broadcaster.md) that only shows prices needs no lease, so no close waits for it. But its pages must bid and read somewhere. The hard case is 15,000 people who each make a first bid in a lot's last 3 s,
on 24 two-core machines for both roles. The aims were a receipt p99 of 150 ms from the tap there, and of 80 ms in an ordinary storm.

**Decision.** A page bids and reads on the stream that it has. The broadcaster holds [leases by sale](../docs/timing.md#a-broadcasters-leases), and only while it is fit. Otherwise its pages bid at gateways over HTTP, as their copies already did.

## Both ways

The other way is [a second stream](../experiments/second-stream) to a gateway. Each row is one machine's share of the first build, under `bench/throttled`, with TLS, on an otherwise idle 32-core machine with three rigs side by side.
The host took much of the machine in the first of each three runs, when the bare loop's p99 was 314 ms, against 226 and 193. No run had a violation or moved an end, and no close was over 33 ms late.

| 15,000 first bids | Quota | Receipt p99, ms |
|---|---|---|
| Second stream to 4 of the 24, dialled at the tap | 1.5 | 3,944 and 3,324; 2,355 and 1,219; 2,288 and 939 |
| To 4, dialled 1 s before the tap | 1 | 4,710; 2,751; 3,136 |
| To 8, at the tap | 1 | 416 to 1,961; 112 to 238; 79 to 341 |
| To 8, 1 s before | 1 | 941; 81; 111 |
| Through 22 broadcasters | 1 | 176; 126; 183 |
| The same | 1.5 | 123; 71; 55 |

Several figures between two semicolons are two or three storms on one cluster. The load tool's own handshakes add to the second stream's times: it sent 15 to 102 ms late at p99. The rig has no distance, and a phone would add three round trips for the dial.

| An ordinary storm, quota 1 | Receipt p99, ms | Bid-to-screen p99, ms |
|---|---|---|
| Second stream to 4, dialled 1 s ahead: a gateway's share | 40, 18, 24 | |
| The same: a broadcaster, which still serves reads | | 746, 390, 384 |
| Through the broadcaster | 723, 110, 115 | 1,194, 426, 373 |
| The same at a quota of 1.5 | 150, 50, 61 | 450, 206, 228 |
| A gateway alone | 84, 48, 43 | 608, 430, 361 |

- **A handshake decides it.** One costs a gateway over a millisecond, and a bid on an open stream a small part of that. Dialling ahead moves the same 5,000 handshakes a second earlier, so it helps only if the gateways can make them at all.
  That takes a third of the machines, which gives each broadcaster 18,750 pages in place of 13,640.
- **Taking bids off a broadcaster did not make its prices quicker.** Its 300 bids a second are little beside 60,000 writes.
- **The second stream has the better receipts in an ordinary storm,** and that is the price of this choice.
- One stream also keeps promise 2 as it was, with nothing to merge.

### What the first build got wrong

Those broadcasters' receipts were slower than a gateway's. All input shared one queue and 2 ms a turn, and the sweep was then owed as long again as input had taken, up to 50 ms.
On four real two-core machines that left bids unread for 700 ms, and closes were 757 to 1,020 ms late. Streams that may bid now have their own 8 ms, for which the sweep is owed nothing, as in a gateway.
On the same machines, in a separately run test of a build with other changes too, two storms then had receipt p99s of 55 and 58 ms, and closes of **231** and 17 ms. With 2,727 first bids the figures were 73 and 14 ms.

There, 1,180 of a broadcaster's 1,600 reads in a storm were each page's check of its registration, once a minute. A page now leaves that out if a price has moved in the last second, but never twice in a row.

### As it stands

These are first storms at `e8421697`, each beside the bare loop. That commit has both changes above and others to the sweep and the reads, so neither was timed by itself. No close was over 18 ms late.

| Storm | Quota | Receipt p99, ms | Bid-to-screen p99, ms | Bare loop |
|---|---|---|---|---|
| Ordinary | 1 | 40, 42, 42 | 292, 281, 297 | 205, 200, 203 |
| First bids | 1 | 48, 41, 43 | 309, 311, 300 | |
| Ordinary | 1.5 | 24, 27, 24 | 230, 186, 206 | 141, 137, 135 |
| First bids | 1.5 | 29, 38, 23 | 228, 207, 195 | |

Receipts and closes meet their aims. Prices take 1.4 to 1.6 times the bare loop, where the aim is 1.4. A close here waits for one broadcaster, and in the whole storm for the slowest of 22.

## What the leases cost

An owner cannot tell a silent broadcaster with no bid from one that holds a bid. So if one that invites bids dies just before an end, the end must move. What can be chosen is which broadcasters invite bids, and in which sales.

These are single simulated runs of one sale with ten ends, and 250 lanes of which five are sick. Each cell gives how far the ends moved, and the latest close, in ms.

| The five | With a gateway's leases | By sale, and only while fit |
|---|---|---|
| Frozen for 2 s in 3, or crashing, from before the pages come | 0, 3 | 0, 3 |
| Frozen for 0.3 s in each second | 0, 196 | 0, 3 |
| Lose 5% of packets | 0, 5 | 0, **239** |
| Start to freeze 1 s before the first end, with pages of another sale in the shard | **3,141,** 3 | 0, 4 |
| The same, with pages of this sale | Not run | 3,091, 1,302 |

- The first row surprised me: an owner's probation had already dealt with those, 20 s before the ends. Fitness adds the stutter, which is too short for an owner to revoke, and by design the gaps of a crash loop's first rounds.
- A lossy broadcaster passes for fit, since one lost packet is under the threshold of lag. It got its lease later than the gateways, which is probably why the owner had yet to revoke it.
- At first a broadcaster withdrew whenever it heard no owner. After an outage of the ledgers, none then invited bids for 5 s, just when the storm resumed. It now withdraws only once its lease is lost.
- A sale waits for as many broadcasters as have its bidders, so steering should keep each sale on few. Each lease costs an entry in the shard's table, and the 250 healthy lanes closed 3 ms after the end. An owner's processor time with so many was not measured.

[Narrowing a guest's lease](attempts-on-the-limits.md#a-sick-guest-delays-every-sale-of-its-shard) lost bids, because a gateway cannot tell a client where not to bid. A broadcaster's clients are all new, so it can.

| Not built | Why |
|---|---|
| The broadcaster forwards bids to a gateway, which holds the lease | The bid would have been read by a process that no close waits for |
| A lease only while some page has its confirmation open | Among 12,500 pages one always has in a storm, and a single tap would wait for the grant |
| A lease only near an end | A gap moves nothing unless a lot is due, so there is nothing to save |
| Moving a page to a gateway after its first bid | Closes would still wait for the broadcaster, and the gateways would get the same handshakes |

On real processes, with one of two broadcasters struck during a storm of first bids, no run had a violation. A freeze of 0.4 s or a `SIGTERM` moved no end. A freeze of 2.5 s or a kill did, and after the kill the close was 1.3 s late.
`clients/web/bench/frozen-broadcaster.js` freezes one across an end. Without the kernel's time for a socket's input, its first case loses a bid that came 200 ms early.

## The model

`BY_SALE` in `testing/model/leases.pml` lets the lane stop naming the sale and name it again, under two owners. With three ticks its 41 million states lose no bid. Four ticks did not fit in 4 GB. Each of five planted bugs loses one:

- inviting before the owner has echoed the name;
- believing a replaced owner's echo;
- an owner that forgets a name at the first watermark without it, which may have been overtaken;
- a new owner that goes by names from before its term;
- dropping a name while a bid is unanswered.

The second was at first not found, because the model's old owner fell silent as the new one began.

## Reads

A page loads its files, sale and first lots from the gateway that served it, on the connection that it already has. Later reads go on its stream, and the broadcaster answers them with the gateway's own routes.
Sending those to gateways would cost a handshake for each bidder just after a close. Writes other than bids are rare, and go to gateways.
