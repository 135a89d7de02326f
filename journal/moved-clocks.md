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
- **A feed remembers four such versions** (`ClockRun`). A page that is further behind gets whole states.

**Tests.** `MovedClocksTest` has 2,000 pages in a storm, and requires each to hear of every change within a lap, with or without the message.
