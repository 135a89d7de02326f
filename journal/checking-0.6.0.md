# Checking 0.6.0 from outside

## A record against the promises

A separately run test listed the promises afresh, recorded clients' requests under faults and a storm, and checked the record. Its checker caught all 37 violations that were planted in a record.
Twenty runs on `e2e408d4`, with 1.2 million requests and 387 faults, found [a lost file of bids](bugs/slow-reads-lost-a-file-of-bids.md) and [an early void](bugs/void-booked-out-of-order.md). It ran once more on `b7aa03d9`, after which [one fix was undone](bugs/revocations-filled-a-disk.md) and none made.

| Replicas | Cells | Requests | Faults | Result |
|---|---|---|---|---|
| 3 | 1 | 74,973 | 37 | Held |
| 5 | 1 | 126,376 | 29 | Held. Ends once moved by 2.1 s with no fault, probably from starvation |
| 3 | 2 | 125,854 | 35 | Held, but for two timely bids at a gateway that was cut off, and eight reads of 3 to 4 s. Four pongs were about 0.3 s behind, which is not traced |
| 5 | 2 | | 11 | Not judged: [a vouch left shards held](bugs/vouch-after-a-renewal-needs-bookings.md) |

The cores were full for about four fifths of the time.

## The upgrade

A cluster of 0.5.0 was rolled forward five times under storms, kills and freezes, the last time to `b7aa03d9`. None of 154,000 bids was lost or doubled. The walk-through, both clients and the load tool of 0.5.0 ran unchanged.

## The old scripts

Earlier tests left 233 scripts, each of which tries one bug on real processes. Most ran on `2a06a3c0`, on two cores each and unprepared, and the last on `b7aa03d9`.

| Scripts | Result |
|---|---|
| 190 | Held at once |
| 7 | Were not finished, for lack of time |
| 3 | Held unchanged once they had a missing tool, more cores, or 0.5.0 to start from |
| 28 | Held as adapted copies. Most lacked a step that the manual now asks for, such as a restore's `--secrets`. Two had retried at a sick or dead gateway |
| 1 | Showed [the wait for a minority](waiting-for-a-minority.md), once adapted |
| 4 | Still could not judge. Two needed more cores or time. The others try a fourth stall in a row, and a revocation behind a cut |
