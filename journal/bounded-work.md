# Bounding the work of an entry, and of a turn

A log entry was judged by its own size. But 30 bytes can close 200 lots, and a row of 20 bytes can be merged with a catalogue entry of 350 KB. What an entry changes stays in memory until it ends,
and an entry that is too much for one replica is too much for all, at every start. Three bugs had this cause: [a file of estimates](bugs/estimates-file-kills-ledgers.md),
[a file of bids](bugs/bid-file-kills-ledgers.md) and [a follower's backlog](bugs/backlog-kills-follower.md).

## What counts

All replicas must stop at the same row, so the measure has to be the same on each.

| Measure | Verdict |
|---|---|
| Time | Differs between replicas. It serves only between entries, where stopping changes no result |
| Bytes read from the store | Depends on what the cache holds |
| Bytes written to the store | Rows are written late, when the node chooses |
| **The sizes of the records that the work handles** | Chosen |

## Three bounds

`Work` has the first two.

1. **Work that can stop does so after 2 MiB.** That is checking an import's rows, moving them into place, and closing lots whose rows have yet to move. It changes results, so it belongs to format 5.
2. **An owner ends an entry once its commands could change 32 MiB at worst.** This needs no format, since any cut of a batch is a valid log. A bid counts only if its lot is in a group or its sale has an import, and once for each lot, so a hot lot's storm is never cut.
   A list of bids cannot be cut, and is refused if it would really extend that much.
3. **A turn stops between entries** after 60 ms, or when the database is 48 MiB behind. It gives the rest back to the Raft core. Confirmed reads wait until their entries have been applied.

The second bound could have been in the state machine: answer "wait" to the bids after the limit, and let the owner log them again. That would be exact, not an estimate. But entries that are already in flight would
overtake those bids, and one of them could close the lot.

## What is left

- In a recovery, a withdrawal reads every pending settlement. [A booking no longer finishes an import](bugs/booking-finishes-an-import.md).
- An entry that 0.5.0 logged must give the same results, so it cannot be cut. The node no longer stops itself at 256 MB, but the entry must fit the heap.
