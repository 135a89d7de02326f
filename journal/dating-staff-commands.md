# Staff's commands are dated as bids are

**Problem.** A pause, withdrawal or save that was sent before a lot's end could lose, and the lot sold. Four bugs had each been patched apart:
[a withdrawal](bugs/withdrawal-behind-a-strike.md) and [a pause](bugs/pause-behind-a-strike.md) behind a strike, [a gap during that wait](bugs/gap-during-a-waiting-pause.md), and [a new owner](bugs/new-owner-forgets-a-waiting-pause.md), which stayed open.
A probe then showed that no strike is needed. A link that stalls for 0.5 s is enough.

**Cause.** The owner dated these commands, and kept the date in its memory. Bids had a sound way beside that: the gateway dates a bid and holds its sale's watermark until it is answered.

## Options

| Option | Verdict |
|---|---|
| Log the first waiting command's arrival with the strike | Covers no stall, and no wait without a strike |
| Log a queue of waiting commands | The same, with more state |
| Date them at the gateway, as bids | Chosen |

From format 6 a pause, withdrawal, re-offer, lowering or save of one lot goes through `Router.staffCommand`. `OpenEnds` holds it only for an end that came before its date.
In format 5 it would wait for the very end that it holds open, so the router drops the date for such a shard.

## What each part gains

`StaffInTimeTest` sends six commands under eleven conditions, 0.4 s before the end. Each row takes one part away.

| Without | Lost, of 66 | Also |
|---|---|---|
| Nothing | 0 | |
| Dates | 28 | A failover or a clerk's late bid during a strike, a stalled or slow link, and an import |
| `Undecided` knowing their lots | 2 | A save or a re-offer that is sent back for an import earns no gap |
| The date in the check of a re-offer's closing group | 0 | The re-offer waits for its own watermark, and its group is parted. The first probe had no group, and missed this |
| `Wait.OWN_STRIKE` | 0 | Every close in the sale waits for a long strike |
| `strike_holds_closes` | 0 | A command is lost if its gateway dies and the strike outlasts the gap |

With no dates, the random staff of `LastCalls` break the check in the 83rd seed from 1,000,000,000.

## Wrong guesses

- **That a re-offer is like the others.** The owner kept a long strike's own command until the last step. Once dated, it held every close in its sale for as long, and after 2.3 s moved the ends.
  Now the owner sends it back, and the gateway repeats it as it does for an import. A strike of up to 30 s therefore gets its answer, where one over 2.3 s got a 503.
  An interim reply that ends the hold would spare the polling, but every wrapper of a `Completion` would have to pass it on.
- **That the older mechanism could be switched off.** All 66 pass without it. But a list or a file has no date, and the manual gives it back the time that it waited for a strike.
  The sale's note of what waits also protects a command whose gateway has died or has no lease. Switching it off would have added a branch and weakened both, so it stays.
- **That a date costs nothing at the ledger.** Long commands take turns there so that bids need not queue behind them, and any dated one skipped the turn. Now only a file of bids does.
- **That staff should be sent elsewhere as bidders are.** A lane with no lease answers a bid with 503 at once. Staff's pages may have no other gateway, so their commands await the answer.
- **That a date is enough.** The tests named no version, and staff's pages always do. A failover moved the end and so the version, and [a timely withdrawal was refused](checking-saleroom-fixes.md#a-failover-made-a-timely-withdrawal-stale).

## A bid that gets in first

A timely withdrawal, re-offer or lowering could still lose. A failover gave time back, a rival's bid used it while the command waited, and the command's `version` was then stale. The lot sold seconds later.

| Option | Verdict |
|---|---|
| Ignore the versions that came after the command's date | A command that waits long gets a 503, and its retry has a later date. It also cannot mend a lowering, since the rival's bid has met the old maximum and has its receipt |
| Hold bids behind a waiting command | Bids would wait for another gateway's link, which the owner knows nothing of |
| Have the pages send no version | A clerk would void bids that they had never seen |
| Keep the refusal, and keep the lot open | Chosen. It guesses nothing, and needs no date from an earlier attempt |

From format 6 such a refusal, or one for a leader's unseen raise, leaves a timed lot and its group two minutes, as a re-offer does. The history has an `extended` event with who asked and the refusal's code.
It happens with no fault too, since the ledger cannot tell a retry from a first attempt, and staff who are a moment behind a bid need the time just as much. A paused sale needs none.
The version that the refusal names stays good. A withdrawal or lowering now waits for its group's earlier open ends, as a re-offer does, or it could part the group.

`UnseenChangesTest` and `StaffInTimeTest` fail without it.

## Not built

Dating lists and files of lots would hold a sale's closes for the whole import, and then move its ends, which the file's own times would contradict. They later got [a hold without a date](bugs/list-of-lots-lost-to-an-end.md).

## Cost

A save or a re-offer makes one more read, by which its `StaffHold` checks the house. A dated command that times out earns its sale a gap, and counts against its gateway as a bid would.
It also marks its sale as in use at that gateway, so that closes wait a little for it if it loses its lease within 10 s.

**Tests.** `StaffInTimeTest`, `DatedStaffApiTest`, `BehindAStrikeApiTest`, `WatermarksTest`, `DelayedBidsTest`, `LastCalls` in the simulator, and the checker's "pauses in time count".
