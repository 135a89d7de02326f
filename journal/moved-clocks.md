# Telling a crowd that its clocks have moved

**Problem.** A gap, a pause or a resumption changes all 48 lots of every page. A page that joined with `same` has no base for an update, and an update cannot carry a pause, so each was sent 47 whole states, or about 10 kB.
That [made a dead broadcaster's survivors ill](a-machine-dies.md#why-the-survivors-fell-ill). The first cure visited pages in a slow round, so a page could show a wrong countdown, or miss a pause, for 15 s.
Everyone is to see one price and one clock, so the round was deleted.

**Decision.** A moved clock wakes its watchers as a price does, and a page's lots share one `clocks` message of about 1.1 kB. So it costs one lap, at about one packet a page.
The wakes were the other half of the cost, and are now cheap, since a page is [found once a lap](many-warm-lots.md).

| Option | Verdict |
|---|---|
| The slow round | Cheap, and wrong for up to 15 s |
| Whole states at once | What 0.6.0 did, and what a client that has not asked for `clocks` still gets |
| "All moved by so much" | Each client would repeat the rules for ends and versions |
| References in `same`, and a pause in updates | As few bytes, but it changes the message of every price, and a page must keep each state that it has named |
| **One message with each lot's old version, new version and end** | Chosen |

- **The old version makes it exact.** A page may hold a state that came by a read, which the lane never saw and which differs in more than its clock. So a page changes only the version that is named, and otherwise watches the lot again.
- **A client asks in the URL.** A gateway of 0.6.0 refuses a field that it does not know in `join`, but ignores a query.
- **A feed remembers four such versions** (`ClockRun`). A page that is further behind gets whole states. That [later became 64](out-of-touch.md#what-follows-an-outage).

## Measured

One of 22 broadcasters is killed in a storm, so its gap moves every end on the survivor's 13,650 pages. Three rigs ran side by side on 32 cores, with the two builds in turn, three times.

    SMALL=broadcaster DIES=KILL QUOTA=1.45 bench/throttled hot-lot --watchers 13650 --bids 1400 --seconds 5 --bidders 84 --no-steering --redials

| Median and range | Runs | Pages cut off | Current again, p99, s | Bid-to-screen p99, s | Receipt p99, ms |
|---|---|---|---|---|---|
| The slow round | 9 | 632 to 755 | 1.14 (0.98 to 2.35) | 0.63 (0.53 to 1.72) | 64 (60 to 348) |
| **`clocks`** | 6 | 585 to 670 | 1.28 (1.07 to 1.46) | 0.64 (0.52 to 0.66) | 75 (65 to 95) |
| Whole states at once | 3 | 5,201 to 7,615 | 8.5 (8.2 to 9.2) | 7.6 (6.5 to 7.8) | 697 (517 to 756) |

No run had a violation. The round's three worst runs came when the host took most time. Without them its medians are 1.10 s, 0.59 s and 63 ms, so the message may cost a tenth or two.
The last row is the new server with pages that do not ask. It shows that cheap wakes alone were not enough. Pages of 0.6.0 know no broadcasters, and get at a gateway what they always did.
The time until a page shows the new end was not measured here. It travels in the same write as the hot lot's price.

**Tests.** `MovedClocksTest` has 2,000 pages in a storm, and requires each to hear of every change within a lap, with or without the message.
