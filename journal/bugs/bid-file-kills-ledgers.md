# A file of commission bids ran the ledgers out of memory

**Found by** a separately run test of the saleroom's rules.

**How it showed.** A sale had 1,000 closing groups of 100 lots with long titles, all within their soft close. A file of 14 KB had one bid on each group. Ledgers died of `OutOfMemoryError`, and again at each start.

**Cause.** Each bid extended its whole group, so one entry changed 100,000 lots and held them all. An entry of 512 online bids could likewise change 51,200.
Withdrawing the first lot of a live sale that had not started had the same mistake: it kept every closed lot that it walked past.

**Fix.** The owner ends an entry once its bids could extend 32 MiB of lots. A file is one command, so it is first weighed, and refused with 413 if it would really extend that much. That takes bids on over 300 full groups
of ordinary lots, all in their last minutes. The walk keeps no closed lot. See [bounded work](../bounded-work.md).

Saving and dropping lots in mid-entry was considered, so that no file need be refused. The changes of an entry must reach the database together, so they would only have moved from one place in memory to another.

**Cost.** The owner looks each bid's lot up once more before it logs the bid.

**Tests.** `WorkTest`. The walk has no test of its memory.
