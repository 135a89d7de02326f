# Checking the last fixes of 0.7.0

**Problem.** Four fixes came just before format 6 was frozen, and only their own tests had run. Five checks had been changed along with the code that they check. Some earlier tests had never been seen to fail.
A separately run test tried all of these, at `4b3f8b8d`, on three cores of a busy machine. Each case ran once, with scripts that are not kept.

## On real processes

| Fix | Tried | Found |
|---|---|---|
| [A bid overtakes a correction](dating-staff-commands.md#a-bid-that-gets-in-first) | A withdrawal, a re-offer and a lowering 0.4 s before the end, with the owner just killed and a rival bidding | The withdrawal got in first and counted. The others were refused, their lot and its group got two minutes, and an unlinked lot closed. A repeat with the version in the refusal went through |
| | The same key again, after the old owner had restarted | The same bytes, and no end moved |
| | A paused sale | Refused, and no end moved until the resume |
| | Both pages in Chromium | The bidder's showed 2:00 for both linked lots. [The staff page did not](#the-staff-page-kept-the-old-lot). Both feeds had the event |
| [Grace after a vouch](cold-store-check.md#two-more-mended-later) | A period of 2 days was raised to 2,000 on two disks, which were then lost. The vouch came on day 3, by libfaketime | The old period was back. The sale stayed on day 3.9, and went on day 4.1 |
| | The same on six ledgers, where three shards needed no vouch | Their copies gave the directory the longer period again, so nothing was lost |
| | The same, with those three shards down for the change, which got 503 | After a vouch on day 1.5, the sales of all six shards stayed on day 2.4, and went on day 2.6. With the vouch on day 3, those three had deleted theirs before it, by the last period that was confirmed |
| Giving up lost sales | One was listed as lost, two more were then lost, and the count of 1 was given | It deleted none, and a count of 3 deleted all. Only the simulator covers a loss between the two passes |
| [A sealed plus one](checking-the-sealed-book.md#mended-later) | 120 random books of two to four bids on three neighbouring rungs, half of them plus one and a quarter at their limit | The book named the opening's leader in all |
| Moved clocks | A bidder's and a guest's page in Chromium, at a broadcaster with 3,000 load pages. Every countdown was compared with the ledger's end | Three pauses and resumes showed in 109 to 152 ms from the request, each by one `clocks` message |
| | Their sockets closed across a pause, a resume, and both | Right 0.7 to 3.2 s after they could dial again, and `clocks` went on working |
| | Every ledger frozen for 11 s, just before the ends | Right 0.3 s after a `GET` first gave the new end, by whole states |
| | The broadcaster killed during a resume | Right after 3.3 and 6.6 s. The cores were starved, by 3,000 pages that dialled again and a second cluster, so these times say little |

`in_force_from` of a retention period still gives a day after its change, though a recovery puts that off.

## Linked lots spoiled each other's repeats

This was found by reading. A refusal kept its own lot's version good, but the lots that it extended got ordinary new versions.
So if corrections of two linked lots were refused in turn, the second made the first one's repeat stale, whose refusal did the same to the second. A program that alternated would never have got through, though nobody was bidding.

A group's extension moves only the end, as a gap does. Both now go through `Lot.extendTo`, whose version is excused, and that also covers an extension by a bid on another lot. `UnseenChangesTest` failed without it.

## The staff page kept the old lot

After the refusal, the dialog gave the new price but not the new end, and the page behind it showed neither the bid nor the extension. Pressing Withdraw again worked. But Cancel and a new dialog sent the old version, were refused, and extended the group again.
The dialog now says until when the lot is selling, and the page is drawn afresh.

## The changed checks

| Check | As strict as before? |
|---|---|
| The load tool's 404 of a registration | Yes. It excuses only a paddle that was learnt while the read was on its way, when either answer is right |
| Its first version of a lot | No. It took the epoch from the version that it was checking, so any epoch passed. It now takes it from the owner's fencing token |
| `InvitationTest`, for a silent broadcaster | No. The bound had to grow with the design, but the frozen case and the held bids were dropped too. They are back, and pass |
| `StaffInTimeTest`, for an overtaken withdrawal | Stricter, since it had pinned the bug. But its rival no longer took the lead, so it now runs with both amounts |
| `.ci/walkthrough` | Stricter, except that only the receiver's buyer and total were checked. The gateway's are again |

Both checkers took the new `extended` event for a fault, and the audit's raised an exception. I made each accept it, with one of its two codes and exactly two minutes. That was taken out again: no drill or load scenario sends a stale version, so there such an event is a fault. The audit now reports it.

## Fixes that were undone

Each was undone alone, in a copy of its class that went first on the class path, or into the jar. The same tests pass with nothing undone.

| Undone | Fails |
|---|---|
| A gap takes no lot past a later one, and a dry run shows new ends | `TimetableApiTest`, once for each |
| A kept edit does not pass to other goods | `FilesAndEditsApiTest` |
| No file brings an erased name to another sale | `HouseAuditTest` |
| An invoice's reference stays with its buyer, and the CSV has the new paddle | `InvoiceApiTest`, for each |
| The feed does not tell a leader that they are outbid | `RoomReplayTest` |
| A dry run names an image that no page can show | `PreviewTest` |
| An overtaken correction extends its lot | `StaffInTimeTest` |
| The owner says what an overdue close awaits | `OverdueCloseTest` |
| That reaches the status command, and the log | **Nothing.** The new `testing/recovery-drills/overdue_close.py` does. It needs real seconds, so it is not in the gate |
| A witness on a disk is refused | `InitIT` |
| `--notes`, the status of notes that cannot be written, and trying them again | `SoleFounderIT`, for each, with its patience cut to 20 s |
| No house takes the id of a held house's lost sale | `HouseRecoveryIT` |

The pages' own fixes in JavaScript were not undone.
