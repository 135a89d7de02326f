# A log that can always be read back

Three faults lay between a synced batch and the next start. One had been seen, and two were found by reading. Timings
here are from a 32-core VM whose load average was about 100, so only differences of a factor mean anything.

## A segment that outgrew the heap

**Problem.** A new segment starts only once the database has been flushed up to the last one. In 0.1.0 a flush waited
on a compaction at nice 19, one segment grew to 240 MB, and the node ran out of memory at each start.

[The priority was already gone](saturation.md), so the first guess was that only old folders were left to deal with. It
was wrong. With RocksDB's compaction threads set to none, the twentieth flush never returned: by default a manual flush
waits until it would not slow down writes. Any slow compaction could do the same, and nothing bounded the log meanwhile.

The second guess was that reading the file whole was the cause, and that streaming it would do. But 0.2.0 opened a
segment of 229 MiB when its database was current. It failed when the database lacked the entries. By reading, the
first sync then writes a checkpoint, which repeats every entry that is not applied yet, and that was copied twice more on
its way to the file.

**Chosen.**

| Where | Now |
|---|---|
| The flush | Does not wait for compaction. RocksDB slows its writes instead, and the node already answers that with `overloaded` |
| The journal | With 64 MB logged since a flush was asked for, the node takes no new work. With 96 MB it syncs no more, which counts as a stalled disk |
| Reading | The file is mapped. Entries that the database has applied are kept only up to the usual 64 MB |
| A checkpoint | Is put off while it would be over 16 MB and over half of the log that it replaces |
| Writing | A frame of any size goes through one buffer of 1 MB |
| A trimmed segment | Is cut back to 16 MB if it is over twice that |

Stopping the syncs alone would have been simpler, but all three replicas compact together, and a burst of imports would
then cost an election. Refusing work alone does not bound a follower, which takes whatever its owner sends.

Replay cannot simply drop applied entries as it goes. An entry below the applied index may still be one from a deposed
leader, which a later save replaces, and the term and membership at the applied index are known only at the end. So their
commands are emptied on the way, and the entries dropped afterwards. The simulator's small limits reach this code.

`experiments/log-safety/overgrown`, with the default heap of 640 MB, two starts each:

| Segment | Database | 0.1.0 | 0.2.0 | Now |
|---|---|---|---|---|
| 229 MiB | Current | Opens | Opens | Opens |
| 229 MiB | Has none of it | Out of memory | Out of memory | Opens in 11 s, then 8 s |
| 360 MiB | Current | Not run | Out of memory | Opens in 11 s, then 12 s |
| 360 MiB | Has none of it | Not run | Out of memory | Opens in 58 s, then 18 s |

**What is left.** Entries that the database lacked still had to fit the heap, [until 0.6.0](bugs/unapplied-log-had-to-fit-the-heap.md).
The two limits of the journal have been tested with a scripted disk, not with a real one that slow.

## A failed sync, and then a restart

**Problem.** When `fdatasync` fails, Linux keeps the pages readable and marks them clean. The node stopped, as it should.
The restart then read the frame from the page cache, synced, which wrote nothing, and acknowledged entries that no disk
held. `FailingDiskTest` has a model of that cache, and the frame was gone after its reboot. No real device was made to fail.

**Options.** Reading with `O_DIRECT` sees the disk itself, but some file systems refuse it and others ignore it without a
word. Dropping the cache with `posix_fadvise` is only advice. Writing the frame again works everywhere, and since one
append runs at a time and a failure stops the node, only the last frame can be in doubt.

**Chosen.** A start writes the last frame again and syncs it. If that frame was acknowledged, a power cut within that one
write could tear it, so [a copy now covers it](bugs/start-could-tear-last-frame.md).

The receiver needed no change: each start already copies SQLite's log into the database file and syncs that.

## Frames that shared a page

**Problem.** Frames were padded to 512 bytes, but the kernel writes 4 KiB pages and most drives have 4 KiB sectors. In the
same model, one torn page took three acknowledged frames with it.

**Options.** Rounding frames up to a page is a new format. An older build would find a gap with sound frames after it, and
set its folder aside as damaged, in the middle of an upgrade that is being undone. Padding the batch with a Protobuf field
leaves the format as it was, and one reader serves both. So a frame now ends with its page, and only the first one after an
upgrade can share a page with an older one.

`experiments/log-safety/syncs`, five rounds of 3,000 syncs, alternately:

| Batch | p50 before, ms | p50 now, ms | Written by a sync before | Now |
|---|---|---|---|---|
| 200 B | 0.46 to 0.91 | 0.38 to 0.79 | 4,096 B | 4,096 B |
| 1,000 B | 0.33 to 0.52 | 0.33 to 0.54 | 5,120 B | 4,096 B |
| 16,000 B | 0.36 to 0.56 | 0.36 to 0.46 | 16,384 B | 16,384 B |

A sync was expected to cost more, and it does not: it always wrote a whole page, and sometimes two. The cost is elsewhere.
A segment now holds 4,096 small syncs where it held up to 32,768, so checkpoints and their flushes come up to eight times
as often. What that does to a storm has not been measured.
