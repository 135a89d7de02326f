# Closing on time: wait for the gateways, and give time back when that cannot help

The limits chosen here were later removed: see [evidence for an end](evidence-for-an-end.md).

## The problem

Only a change of owner, or 2 s between entries, counted as lost time. Any other delay between a gateway's read and the
owner's stamp was charged to the bidder. A separately written checker showed this on 0.2.0, in single runs on a busy machine:

| Fault across a lot's end | On 0.2.0 | Now |
|---|---|---|
| The owner frozen from 270 ms before until 20 ms after | 85 bids in time refused as `closed` | None; the close came 132 ms late |
| The owner cut from every gateway for 12 s | 5,386, and 4 lots sold unheard | None; 4 lots extended |
| Every gateway killed | All 12 lots sold unheard | All 12 extended |
| One bidder floods | 330, and rivals got 1,763 `overloaded` | None; the flood got 114,026 429s |
| 200,000 bids in 3 s | 825, and 18,878 in the storm | None |

Stalled followers no longer lost bids, since 0.2.0 stamps a bid by its arrival at the owner.

## The options

**Give time back for any delay near an end.** Ends become public promises that wobble: a lane that is 80 ms behind moves
every lot in the shard that is due in the next 2 s.

**Wait.** Each lane reports a watermark, and an end is final once all have passed it. Nothing public changes. But waiting
does nothing for a bid that was refused with a 503, or whose gateway never speaks again, so this design needs the other
behind it.

Both were built on the same watermarks ([the loser](../experiments/give-back)), and alternated three times on an idle
32-core machine, in storms with no fault. The first give-back round ran while the host was contended.

| Storm, with 50,000 watchers but for the last | Give back: lots extended | Wait: lots extended | Give back: close lateness p50 | Wait: close lateness p50 |
|---|---|---|---|---|
| `hard-close`, 1 lot | 0, 0, 0 | 0, 0, 0 | 22, 16, 14 ms | 13, 10, 15 ms |
| `hot-lot` with 200 more closing | 0, 0, 0 | 0, 0, 0 | 26, 22, 19 ms | 16, 15, 17 ms |
| `evening`, 200 lots | 4, 0, 0 | 0, 0, 0 | 12, 8, 8 ms | 8, 8, 8 ms |
| `mass-close`, 20,001 lots | 0, 0, 0 | 0, 0, 0 | 367, 288, 290 ms | 297, 342, 333 ms |

I expected giving back to extend lots in every storm. On a quiet machine it did not: lanes are seldom 80 ms behind, and
the two cannot be told apart. It extended four lots in the one round on a contended host, and the other design had no
such round, so that is weak evidence. Waiting was chosen for what happens in a stall: 290 ms of frozen owner costs a close
some 130 ms late, where the other moves a hard close by 2 s for everyone. Neither was run on separate machines, where
receipts take 60 to 100 ms at p99 and the difference should be larger.

Against 0.2.0, alternated in the same way, waiting costs nothing that shows above the noise:

| | 0.2.0 | Now |
|---|---|---|
| `hot-lot` with 200 closing: bid-to-screen p99 | 179, 175, 162 ms | 187, 165, 169 ms |
| Its receipt p99 | 19, 25, 16 ms | 30, 25, 20 ms |
| Its close lateness p50 | 20, 16, 17 ms | 18, 18, 15 ms |
| `all-accepted`: bid-to-screen p99 | 172, 150, 164 ms | 155, 154, 168 ms |
| Its receipt p99 | 12, 12, 11 ms | 13, 16, 19 ms |
| `mass-close`: close lateness p50 | 429, 490, 395 ms | 345, 355, 323 ms |

Receipt p99 is the exception: it is a few ms higher in all six pairs. The new build has other changes too, among them log
frames padded to a page, and I did not separate them.

## Choices inside the design

- **Per lot, not per shard.** Holding the shard's stamp at the end needs no change to the rules, but then every sale's
  late bids wait, or are stamped as in time. So stamps run on, an entry says how far ends are final, and only a late bid
  on the ending lot waits.
- **A late bid cannot be refused at once.** A delayed bid may yet extend the lot, and then the late one was in time.
- **Answered, not sent.** A watermark passes a bid only when it has an answer. That needs no ordering on the link, and
  covers the owner's queue and a failover.
- **The ledger's monotonic clock.** Shard time steps and slews. A lane learns the node's own clock from beats, and so errs early.
- **Spend the promise's 100 ms.** Asking 80 ms before the end is why a healthy close is no later than before.
- **A limit of three holds cannot apply to bids that were turned away,** or the promise fails at the fourth. The bound
  comes from elsewhere: a bidder's rate, and ten pieces for a minority of lanes.
- **One rate for the gateway, not the lane.** 200 bids a second on each of 24 gateways is under a tenth of what an owner takes.

## What I got wrong

The first version passed 6,000 seeds and all seven drills. A separately written review then found five faults, each now a
case in `InTimeEdgesTest`:

1. That no gateway had been heard was known only to the owner, so a hand-over forgot it.
2. A bid whose sale was being located left the watermark after 1 s.
3. A late bid that outlasted its gateway's patience counted as turned away, so worthless late bids moved an end by 298 s.
4. A node that no gateway needed waited for one for ever.
5. One lane's bursts of refusals renewed their own allowance.

More seeds found five more, about one in 5,000: an import's event ahead of a backdated bid; a hand-over to a node that had
never heard a gateway; a lane excused by a gap that ended as it fell silent; a restarted owner that made an end final
before the second lane had dialled; and a lane's new link waiting behind its own lost one. A check on real processes found
that a stopping gateway's notice could lose a race with its loop's shutdown, in 5 of 8 stops on one core.

Twice the simulator's check was wrong instead: it counted a gateway as working that had no link at all, or whose own link
to the owner had been dead for 2.6 s. The promise does not cover those. Relaying watermarks through the other replicas
would cover the second, and an owner that gateways cannot reach could hand over instead of waiting. Neither is built.

Seed 33630 still fails, on another promise. A gateway's link is dropped twice and the owner pauses twice within 1.4 s, each
pause defeats a dial, and a bidder sees `outcome_unknown` where one bad machine should cost only time.
