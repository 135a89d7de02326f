# One reservation for each call

## The problem

Separately run tests stopped a gateway in three ways through the routes for photographs, each within the documented limits:
[matching](bugs/matching-filled-the-heap.md), [abandoned uploads](bugs/abandoned-uploads-filled-the-heap.md) and
[a slow store](bugs/slow-photographs-froze-bids.md). The same kind of bug had been mended before for imports, exports and dry runs.

Each earlier fix added a budget that a route had to opt in to: `Uploads` for lists, and `Gatherings` for long answers. The routes for
photographs came later and used neither. Their bodies were charged only to the connection, which gives its room back when the client
leaves. Queues for workers held 256 jobs of any size, from any house, and ran them after their clients had gone.

## What was chosen

- **`ApiCall` makes a `CallMemory.Reservation` before any handler runs.** Its size is the body's times the route's growth: 8 for an ordinary
  route, 100 for a list, and 3 for a photograph. `Route.withBodyOf` cannot be called without a growth. A body of up to 16 KiB takes nothing
  and no lock, so a bid pays only for two small objects.
- **It lasts until the reply has been made and the last job has ended.** Long answers and files that turn out large add to the same reservation.
- **A job whose client has gone is skipped.** So is a turn that comes late, and a read that waits for an import. A call for which closes
  wait is never skipped, since its bids count from when they were read.
- **`Workers` replaces the plain thread pools.** The next free thread goes to the house or sender that has fewest running, and none can
  fill the queue. `ArchitectureTest` allows only `ApiCall` to submit a job, and forbids threads of their own to routes.
- **`SharedBytes` is the one rule for sharing a budget:** a holder may have a multiple of what it leaves free. It was the room for bids that
  wait for keys. It now also shares the side pool, the bodies that wait for a turn, and the bodies on their way in and out.

With the default heap of 2 GiB:

| Part | Before | Now |
|---|---|---|
| Lists and files at work | 640 MiB, and up to 512 borrowed | The same, for all of staff's calls |
| Long answers | 256 MiB | In those pools |
| Side pool, for the public and for small calls that would wait | None | 128 MiB, half for one account |
| Bodies that wait for a turn | 256 MiB, for lists only | 256 MiB, four fifths for one house |
| Uploads that wait for the store | 2 GiB, uncounted | In those pools |

All parts now scale with the heap. Before, lists had 512 MiB even in a smaller one.

## Options that were weighed

None of these was built, so they have no measurements.

| Option | Why not |
|---|---|
| Pass the two routes through `Uploads` | It mends two routes, and the next one can still leave it out. At a list's growth only two large photographs would upload at once |
| One pool, whose last part is kept for houses that hold little | A house's stalled uploads would then keep its own file of bids waiting, and the margin needed three cases. A side pool needs one |
| Fold the bodies in transit into the reservation | A body arrives before its call exists, and an answer is sent after its work has ended. They stay the connection's, and are shared by house |
| Fold in `SaveTurns` | It paces the ledgers, and does not guard the heap. A long save now holds a reservation while it waits there |
| Let waiters for one photograph share an asynchronous cache entry | They would need no thread, but abandoned ones would be in no queue and no budget |
| Remember that a photograph is missing | Random ids defeat that. A sender's share of the readers does not depend on the id |

## What reading found on the way

A command's answer was sent "whatever the room", uncounted. Matching is a `POST` whose answer can be over 10 MB, so a client that did not
read could have moved the same bug from the work to the answers. Now an answer with no room is still sent if it has at most 256 KiB and the
gateway can spare that. Otherwise the client gets 503 `outcome_unknown`, and asks again with its key.

Lists in JSON were read by the two workers that render everyone's pages. They now go to the readers of files.

## What it costs, and what remains

- A request whose client has hung up may no longer be carried out. Nothing had promised that it would be.
- One house may have 204 MiB of bodies in transit, and as much waiting, where it had 256 MiB.
- A large file of one house still waits while two of another's are at work. It goes next, but a stalled store makes that wait as long as
  the store's timeout.
- Growths are estimates. The tests check the accounting, and only runs of real processes check the heap. The first such flood
  [found one that was wrong](bugs/empty-objects-outgrew-a-reservation.md).
- A page that waits for a worker is bounded by count, at 384 pages of 512 KiB, and is in no reservation.

## Afterwards, on real processes

Each ran on three cores of a busy machine.

| Case | Before | After |
|---|---|---|
| 120 requests to match at once | The gateway answered nobody | It answered throughout, at about 1.1 GiB. 88 got 200, and 32 were still waiting when their clients left after 150 s |
| 320 abandoned uploads to a silent store | It exited after about 290 | It lived in both runs, and refused 71 and 72 |
| A store that takes 3 to 7 s | Bids waited 6 to 16 s | The slowest of 1,116 took 0.13 s |

**Tests.** `EveryRouteUnderStallsTest` sends every route at seeded sizes up to its limit, stalls the store, the mail server, the readers of
files and the ledger, and abandons half of the calls. It takes its routes from `Routes.ALL`, so a new one is covered. `ClientMemoryTest`
does the like for streams' messages. `CallMemoryTest` and `WorkersTest` have the rules.

`SmallHeapIT` checks a real heap. It sends every route of the OpenAPI document and every kind of stream message to a gateway of 512 MiB, reads nothing and abandons half, with the ledger running and then stopped.
A gateway of 0.7.0 dies in it. In five runs of today's, with four seeds and up to twelve sizes, the live heap began at 11 MiB, was at most 279 when it was looked at, and ended at 12 to 20. It stalls no store, which only the test above does.
