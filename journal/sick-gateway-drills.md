# Sick gateways, checked from outside

[Leases](leases.md) changed how every close waits for gateways. This is the check of that change on real processes, by
[the outside checker](../testing/checker/README.md#sick-gateways) and by two separately written scripts of random faults, which are not in this repository.
The drills and their judge were written from the design and the promises. The server's code was read afterwards, to explain what they showed.

## What is promised, and how a client can tell

| Promise | Evidence in the clients' record |
|---|---|
| Promises 1 to 6 | The checker's earlier checks |
| No lot closes on a bid that a working gateway read in time | A ping follows each bid on its stream, so a pong shows that the bid was read, whatever the server says of it |
| Nor does a hammer fall on one | The same, against the time at which the clerk sent the hammer |
| A gateway that falls silent costs a gap before lots close without it | A bid read in the first second of a sickness is heard, or its lot stays open for 1.9 s |
| Ends never move back, and a sale keeps its order and spacing | Every state shown, and the last ends against the catalogue |
| One sick gateway delays nobody after 15 s | Closes and hammers within 300 ms, and no end moved |
| A shard's outage sends no bidder away | No `reconnect`, and no gateway that says it has lost its lease |

## The design of the drills

- **A delay line of our own.** The kernel had no netem. A TCP relay would have had to stand in for the addresses that ledgers advertise. So a machine
  routes the packets into a TUN device, and sends them on late or not at all. One mechanism gives lag, loss, a thin link and one-way cuts.
- **Lags of 1.2 s as well as 0.5 and 3.** At 3 s no link opens, so the gateway is simply cut off. The 1.2 s lag found the second bug below.
- **Promise 7 now rests on a lease, which only the server knows.** A server could pass by always saying that it has none. So the drill counts
  those answers for each gateway, and one from a gateway that it never struck is a miss.
- **A violation is kept apart from a missed time.** Every process of a run shared three or four cores with other work, and the checker itself
  stalled for 0.1 to 8 s. The times here are hints.

## What was found

| Finding | Seen | Outcome |
|---|---|---|
| A late bid that was logged in one entry with a pause waited for "the next end", and a paused sale has none. It held its lane's watermark for 1.8 s, which made the next lot's late bids wait too | In `sick-all`, with every gateway well again, one sale closed each lot 1.7 s late for 8 s, with 50 `outcome_unknown` a second | Fixed: a held command waits only until the time of its own reading is final. `FinalEndTest.aPauseDoesNotStrandTheBidsThatWaitedForAnEnd` |
| A lane with no lease still moved ends. Its slow copy of a bid got the receipt of the retry, which the owner took for news that rivals had not seen | In `sick-slower`, five gaps in three sales, 18 to 22 s after the lease had gone | Fixed before leases were merged. The drill then moved no end |
| A gateway that is just back from a cut takes bids before it hears that its lease is lost | Five bids in three runs, sent 0.15 to 0.25 s before an end or a hammer, got `closed` | A [stated limit](../docs/promises.md#bids-at-the-end-of-a-lot) |
| A gateway's lanes lose their leases one by one | With 20% loss, three gaps in a shard, the last 22 s into the sickness | Open. It misses the 15 s |
| `gavel status` says that no ledger answered, when its own machine is starved | Seven runs, while bids were being decided | Open. Probably its first TLS handshake outlasts the 2 s that a link has to open |

## The checker's own mistakes

| Alarm | Cause | Change |
|---|---|---|
| A stream never heard that it was outbid | A retry brought the receipt 19 s after the close, just as the gateway ended the stream | The stream must still be answering 1 s after the receipt |
| Lots ended 1.2 s after a failover, in two runs | The sale was paused, and no gap moves a paused sale | The time that such sales get back is not measured |
| A maximum was cut to 1,533 and not 1,550 | The script lacked the rule that a cut under the ask is to the price | The rule was added |
| An outage was given back 134 ms short | The checker was stalled for seconds, and timed out on a gateway that was already serving | None |
| Nothing was settled in one upgrade | The drill took the stopped receiver for a live one, and did not start it again | A process that is being reaped counts as dead |
| `close-gateway-frozen` met an error that it did not know | A gateway frozen for 7 s now loses its lease | That gateway alone may say so |

My first two tests of the pause bug passed without a fix, because any earlier late bid hides it. My first fix failed the third, because a paused sale
logs no entry that would release the bid.
