# Telling a crowd of an outage

**Problem.** When the ledgers were away, each page was sent 48 `stale` messages, dialled another server to ask for a lot, and was then sent 48 whole states. At full size 63,000 to 230,000 of 300,000 pages gave up healthy broadcasters, and broadcasters lost leases for lag.

**Decision.** A page that asks gets one message when its sale goes out of touch, and one when it is back. Only a few pages of each lane look for another server. Whatever a whole crowd must be told urgently is written a slice at a time.

| | Before | After |
|---|---|---|
| Full size, the ledgers lose power: pages that give up their stream | 63,246, 109,905, 229,864 | 0, 0 |
| The same: receipts' p99, after the first receipt | 8 and 17 s | 1.6 and 1.7 s |
| The same: dials | 400,000 and 580,000 | 46,000 |
| 27,000 pages on two throttled broadcasters: pages that give up | 4,015 to 17,767, in 8 runs | 0 |

Each figure is one run. Those builds also had the pages' side of this and other changes to dials, so **no part below was timed by itself** in a cluster.

## One message each way

A stream with `?touch` gets `out_of_touch` when any of its watches is stale, and `in_touch` when none is and it has been sent what changed. Its watches keep what they have been shown, and stay [plain](plain-watches.md).

| Option | Verdict |
|---|---|
| `stale` for each lot, and then `same` | Needs no new message, but is still 48 messages. The manual had also promised a `lot` after `stale`, so streams that do not ask get exactly what they did |
| A state of the sale in the lane, set when the router finds the shard silent | My first design. A new owner that is slow to answer its rounds would have brought back a `stale` for each lot, and it needed timers to end |
| **A flag for each page, worked out from its own watches** | No change to routing. One lot that an owner refuses marks the whole page, as the page's own warning did anyway |

## Who should look elsewhere

The aim was to say whether the shard itself is down. **A lane cannot know that.** Refused dials suggest dead processes, but a real power cut is as silent as a cut cable, so a rule built on refusals would pass a test that kills processes and fail in life.

| Option | Verdict |
|---|---|
| Judge by what the replicas do | As above |
| Only pages with an ending lot look | In a storm that is every page |
| Spread the crowd's dials over 5 ms a page | A lane that really is cut off would keep some pages for a minute |
| The server asks another server | It needs an HTTP client, and trust in the public certificate |
| **Eight pages of each lane and sale look. If three hang up meanwhile, all are told to** | The pages do the probing, and hanging up is their report |

Only the last was built. It costs the crowd of a lane that really is cut off a second wait of 2 to 5 s, by arithmetic. The bundled page also looks unasked if it has a bid at stake, or after a minute or two.
Three of the eight who close their tabs in a long outage set off the whole crowd's search, as every outage used to.

## Waves went ahead of everything

Three kinds of write went ahead of the sweep, all in one turn and with no bound: late beats, the first states of up to 1,024 newcomers, and the withdrawal of a crowd's invitation to bid. Each also carried all of its page's news, up to 32 kB.
So a wave of whole states left the sweep's slices and its pacer, and held the loop. `Express` now writes these in slices, and a late beat takes only its page's first state with it. This also serves pages that have not asked for `touch`.

- **My first slice was a fixed 3 ms a turn.** While a crowd arrives a turn can take 40 ms, and 15,000 pages then need more than that for their beats. A full-size restart with that build lost 151,748 streams to silence, though a fault of the load tool was also at work. Beats now get as long as they waited, up to 20 ms.
- **A late beat first took 800 bytes of news.** In a simulated lane with very costly bytes, that made beats late.

## What follows an outage

- **A gap is one `clocks` message even to a page that has had whole states.** It was 48 updates. A feed remembers 64 moves of its clock, where four could be outrun by a few lost leases.
- **A page that returns after a restart gets `clocks` too.** Its 48 versions are all out of date by the gap, and a new lane has no history, so it got about 10 kB. The owner already counted the versions that only moved a lot's clock, for staff's corrections, and now sends that count with a watched view.
  It does so only from format 7, since a gateway of 0.7.0 would take the unknown field for a change. The simulator checks the claim against every view that it has seen.
- **Standings needed nothing.** A watch that stays plain has none to repeat.
- **The owner's cost was left alone.** Its rounds are one for each lane and lot, whatever the pages, and are already paced. They were not timed.

## What still grows with pages times lots

A page's write still looks at each of its woken lots. These are the best of 30 rounds over 14,000 pages of 48 lots, under the quick compiler, with no socket. A real write adds about 25 µs in the throttled rig.

| µs a page | Pages alike | Each page's lots in another order |
|---|---|---|
| A price | 0.7 | 1.0 |
| Out of touch, or back | 3 to 6 | 3 to 7 |
| A gap | 7 to 9 | 22 to 29 |

The last row is from before several `clocks` messages were kept. **The load tool's pages are alike, so it never meets the last figure,** which is the rendering of a message for each page. I wrote a version that copies each lot's part instead, and dropped it untimed.

**Tests.** `TouchTest`, `ExpressTest`, and `GapsTest.watchesAreToldHowManyVersionsOnlyMovedTheClock`.
