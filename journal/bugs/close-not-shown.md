# Watchers missed a lot's last change, or all the changes of a busy lot

**Found by** a separately written check of clients' records under load and faults. The bug was never released.

**How it showed.** Over 5 s after a lot was sold, its watchers still had it as `open`, with no `stale`, and its buyer had not been sent `won`.
That was seen once in many runs. It needs no fault: with one watched lot on a node, prices stopped for good after 4,096 updates.

**Cause.** To bound memory, `Publisher` kept a queue of the last 4,096 encodings, and made the oldest one's watch forget its update. A lot
was in the queue once for each version. When the oldest entry was of the lot that had just been encoded, the new update was forgotten before
`Watch.update` returned it, and null means that there is nothing to send. Among many lots that lost an update now and then, which the next
one covered, unless it was the close.

**Fix.** The queue is a set, in which an encoding moves its watch to the end. The newest is never the one to go.

**Cost.** One operation on a hash set for each encoding.

**Test.** `WatchesTest`.

**Wrong guesses.** The first sighting came after failovers and a gateway's restart, so the rounds of watches, relayed links and the sweep
were read first, and nothing was wrong with them. The check looked only at what watchers held at the end of a run, when any `GET` of a lot had
long since repaired its feed. Measuring every watcher's lag throughout saved records found a second case: two closes that both lanes
missed, seconds from any fault, while other lots of the sale flowed. That left only the owner.
