# A list of empty objects outgrew its reservation

**Found by** a flood that was written to check [calls' reservations](../call-reservations.md) on real processes.

**How it showed.** One admin sent lists of 32 MiB that held 11 million empty objects. The gateway reached 2,212 MiB, which is its whole heap,
and another house's bids got 503.

**Cause.** JSON is read into a tree before its items are counted. By calculation that tree takes over 800 MB, where the largest reservation is
512 MiB, and two were read at once. The tests of the accounting could not see that.

**Fix.** A JSON body may have 4 million tokens. That is 400 for each of a list's 10,000 items.

**Numbers.** The flood had three parts of 25 s: such lists; requests to match, some with their answers left unread; and all of those with
uploads to a silent store. Another house bid and imported 1,000 lots meanwhile. The machine's load average was about 80.

| Run | Peak resident | Other house's bids that got 503 | Slowest bid | Slowest import |
|---|---|---|---|---|
| No limit on tokens, 3 cores | 2,232 MiB | 76 of 89 | 0.48 s | 2.5 s |
| With it, 2 cores | 1,673 MiB | 7 of 77 | 0.28 s | 2.8 s |
| With it, 4 cores | 1,677 MiB | 0 of 111 | 0.16 s | 1.8 s |

The seven were refused because the gateway had lost its lease. All the processes shared those two cores, and the cause was not traced further.
On four cores the collector's longest pause was 0.26 s. Nothing limits the processor time that one house's files take, beyond two threads.

**Test.** `CallMemoryTest.aListOfMillionsOfEmptyObjectsIsRefusedBeforeItOutgrowsItsReservation`.
