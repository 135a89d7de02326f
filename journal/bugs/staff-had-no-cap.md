# One member of staff's program could fill a disk, and exports shut out bidders' invoices

**Found by** reading.

**Cause.** Every command's answer is kept for good, and only bidders had a cap. Separately, the quarter of a gateway's room for long answers
that bidders may have was compared with what everybody had taken.

**Fix.** In format 3 each member of staff may leave 1 GiB of answers in a sale, which is over two million ordinary commands. A new key then gets 429
`too_many_keys`, and old ones their answers. It counts bytes, since one refusal can list 1,000 faults. The bidders' quarter has its own count.

**Cost.** A read and a write for each of staff's commands.

**What remains.** This stops a program that loops. New sales and lots [needed another bound](one-house-filled-the-disks.md).

**Tests.** `AnswersTest` and `CallMemoryTest`.
