# A page's watches with no object, confirmed at once

**Problem.** A page watches 49 lots, and has a part in none or a few. Each watch was a `BidderWatch` of 112 bytes and a map entry of 35, so 18,900 pages held about 135 MB of them, and a broadcaster took 432 to 436 MiB.
Each join also had its owner confirm every lot by itself. A crowd shares a confirmation for 20 ms, so even the trickle of flaky pages in a storm caused about 2,000 reads a second, on the broadcaster and on the owner.

## The watches

| Option | Verdict |
|---|---|
| An array and a cursor for each lot | Not built. It writes a page once for each of its warm lots |
| [Bit sets beside the objects](../experiments/broadcaster), for the sweep alone | Built. A gateway gained nothing, a broadcaster perhaps a tenth, and every object stayed |
| Fold a watch when its lot is quiet, and make it again at the next bid | Not built. Each bid on a quiet lot would make 19,000 objects, which live long enough to be promoted |
| One shared list for all pages that show the same lots | Not built. It needs a second set of rules for a page that differs in one lot, and a stranger can make every list differ |
| **Slots in a page's arrays, and a bit in the lot's audience** | Chosen |

A slot knows one rule: show a confirmed state that says nothing about this bidder. For anything else it is *unfolded* into a `Watch`, which has all the old rules, and which is folded again when it has been told.
So an outage makes objects only for the moment of each write, and the hot lot needs none either. A screen has 64 slots, so that its sets are single words. Further watches, editions and current lots stay objects.

Every joined stream uses slots, on gateways too, however small its audience. Using them only for crowds would have saved a few bit sets, and left them untested by nearly every test of the stream.

A bit set wakes in order of seats. Where a lap wraps round, that would put the first seats ahead of the last ones, and the disorder grows with each lap. So waking starts at the seat that has waited longest.

## The confirmation

A first state may be no older than any that anyone was shown before the join came. An answer about one lot does not show that for the others, since the owner merges their updates and may still owe some.
So the lane asks it to *catch up*: once a quorum has confirmed it, the owner sends what it owes, and says in its answer whether that was all. This confirms each topic that the same owner had confirmed before on the same link.

Anything else falls back to a round for each lot: a new owner or link, a missing lot, more than 128 updates owed, or an owner of 0.6.0, which ignores the request. A read never uses it, because it needs the view itself.
It relies on a published lot never being deleted.

## What each gains

These come from [the broadcaster's runs](broadcaster.md#the-storm), with one change taken out at a time. The variant always ran second in its rig, which seems to be worth a tenth of a p99.

| | With | Without |
|---|---|---|
| **Slots:** a broadcaster's peak memory with 18,900 pages, MB | 301, 300, 300 | 473, 475, 473 |
| Its collector's time for each page admitted, µs | 17, 19, 19 | 124, 109, 98 |
| Its p99 in that storm, with no quota, ms | 228, 229, 205 | 204, 198, 216 |
| A gateway's peak memory with 12,500 pages, MB | 426, 427, 418 | 522, 514, 517 |
| Its p99 at a quota of one core, with bids and reads, ms | 403, 401, 300 | 341, 283, 315 |
| **Catching up:** the owner's reads for one join | 1 | 49 |
| A broadcaster's p99 at a quota of one core, ms | 319, 318, 306 | 270, 286, 287 |

Slots gain memory and the collector's time. They do not speed a sweep up, and may slow it: the ranges overlap, but lean that way, and a write fetches three objects for its slot where it fetched one watch.

Catching up spares the owner, whose time was not measured. In profiles on a busy machine it halved what a broadcaster spent on the owners' replies, from about 23 µs a page to 11. The p99 shows no gain.
