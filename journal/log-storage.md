# The log: segment files or RocksDB

## The problem

Every receipt waits for a sync on two machines. A node already runs RocksDB for its state, so the log could live there
too, with no file format of our own. But the log has two needs that a general store may not meet: the cheapest possible
sync, and knowing at a restart whether its end is a torn write or lost data.

## The segment files

**Frames.** One sync writes one frame, with the saves of all the node's shards: a CRC-32C, a magic number, a length, a
sequence number and the batch. It is padded [to the end of its page](log-safety.md#frames-that-shared-a-page), so a torn
write cannot reach an earlier, already acknowledged frame. The magic number is not valid UTF-8, so a bidder's text cannot pass for a frame.

**Recycling.** Throwaway prototypes measured before the build put a 4 KB append with `fdatasync` at 0.8-1.3 ms on small
VMs, and overwriting preallocated space at 0.13-0.31 ms, since that needs no commit of the file system's journal. So a new
node fills three 16 MB files with zeros, and a trimmed segment is renamed and overwritten. It is not zeroed again: the
frames left in it have lower numbers than the file's name, and are ignored. Each segment starts with a checkpoint, so
trimming is only ever of whole files.

**Torn tail or damage.** One append runs at a time, so only the last frame can be torn. Replay stops at the first frame
that is bad or out of sequence, then looks at every later sector of the file.

| What it finds | Meaning | What happens |
|---|---|---|
| No later frame | A torn write, never acknowledged | It is dropped |
| An intact frame with that number or a higher one | An acknowledged frame has been damaged | The folder is set aside and the node recovers from its peers |
| The next file does not start at the next number | A damaged end, or a missing file | The same |

A last frame that was synced and then rotted looks like a torn one. The [witness](witness.md) covers that: the log no
longer holds its mark, so the node starts [unproven](disk-recovery.md).

## The RocksDB log

`experiments/rocks-log` is a database of its own, with one synced put for each batch, keyed by sequence number and trimmed
by range deletion. It has 16 MB memtables, no compression, and recycled log files, two of which are filled when it is
created so that its first syncs overwrite too. Watching the inodes confirmed that they are reused. It passed the load
checker with no fault, with `kill-owner` and with `kill-all`. The damaged-disk faults were not run on it.

## Runs

At commit b2dc1cc, when frames were padded to 512 bytes, on an otherwise idle VM with 32 EPYC hyperthreads that held every node and the load tool. The sides
alternated, segments first, with fresh clusters and seeds. No run had a violation or an unanswered bid.

3,000 appends, one at a time, in three rounds (`experiments/rocks-log/run appends`):

| Batch | Log | p50, ms | p99, ms | Worst, ms | Bytes written for each byte |
|---|---|---|---|---|---|
| 1 KB | Segments | 0.23, 0.21, 0.19 | 0.58, 0.57, 0.65 | 12, 14, 13 | 5.1 |
| 1 KB | RocksDB | 0.25, 0.24, 0.23 | 0.59, 0.60, 0.62 | 12, 14, 8 | 5.1 |
| 1 KB | RocksDB, files not filled first | 0.35, 0.25, 0.29 | 0.74, 0.65, 0.58 | 13, 14, 6 | 5.1 |
| 64 KB | Segments | 0.37, 0.31, 0.27 | 0.99, 0.86, 0.88 | 24, 26, 26 | 1.06 |
| 64 KB | RocksDB | 0.47, 0.41, 0.41 | 1.82, 2.25, 1.83 | 12, 13, 11 | 2.30 |

The storm (`GATEWAYS=2 experiments/rocks-log/run hot-lot --watchers 10000`):

| | Segments | RocksDB |
|---|---|---|
| Receipt p50, ms | 3.4, 3.8, 2.9 | 2.7, 3.0, 2.7 |
| Receipt p99, ms | 19.9, 15.4, 9.4 | 10.1, 9.8, 9.4 |
| Bid-to-screen p99, ms | 312, 127, 148 | 154, 161, 120 |

100,000 bids a second, which was more than either could take
(`experiments/rocks-log/run all-accepted --watchers 0 --retries 0 --bids 300000 --turn 10`):

| | Segments | RocksDB |
|---|---|---|
| Accepted a second | 11,014, 42,661, 57,106 | 60,267, 52,438, 57,514 |
| Receipt p99, ms | 3,639, 458, 421 | 364, 309, 533 |
| The load tool's own lag p99, ms | 321, 7, 5 | 6, 8, 8 |

The first segment run was the first on a new VM, and the load tool itself fell behind in it.

## Decision

The segment files stay, but not for speed in the storm: **RocksDB had the better median receipt time and throughput in
both scenarios.** The ranges overlap or touch, the third round was level, and a gap of several milliseconds is hard to pin
on appends that differ by 0.03 to 0.14 ms the other way. Three rounds show no winner. What decided it:

- RocksDB's source turns recycling off in the recovery modes that refuse a damaged log. In the mode that is left it stops
  at the first bad record and opens, so damage in the middle passes for a torn tail. The node would then start unproven,
  which is safe, but nobody would be told that the disk is failing.
- It writes every batch twice, and its p99 for large batches is twice as long.
- It saves little code: 140 lines against 237.

## Wrong guess, and what is open

Segment files were expected to win clearly. On this disk a tuned RocksDB syncs a small batch almost as fast, and the sync is
under a tenth of a receipt's time either way.

The segments' worst large append, about 25 ms in every round, is twice RocksDB's. The suspect is starting a segment, which
renames a file and syncs the folder on the bids' path. That was not traced.
