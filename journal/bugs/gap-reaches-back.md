# An outage seemed to move ends 1 to 4 s too far

**Found by** [`process-faults-3`](../independent-check.md) on overloaded cores, for six ends. **The judge was wrong,** and so was the sentence of the rules that it was written from.

**Cause.** A gap begins at the last time that was final, not at the old owner's last entry. A bid that a gateway has read and not had answered keeps ends from becoming final, and under overload that is up to 2.3 s.
Each second of such a wait before an outage adds a second of grace. It can also revive a lot whose end had passed but was not final, which then is the sale's first, and pushes the next on by up to as much again.
Promise 7 needs this, since the waiting bid fails in the outage and its retry must find the lot open.

**How we knew.** The first record was gone, so we tried to cause it. Each run had twelve sales and four outages of 10 s, on four cores.

| Before the outage | Oldest bid waiting when it began | Grace beyond the outage's length | The judge |
|---|---|---|---|
| A storm | Not measured | Not measured | Found nothing |
| Nothing | None | Not measured | Found nothing |
| One of two gateways frozen for 0.6 s | 0.5 to 0.7 s | Up to 0.5 s | Found nothing |
| The same for 1.2 s, twice | Mostly 1.2 s | 0.4 to 2.9 s | Eight ends, 0.3 to 1.2 s too far |

So a wait of 2.3 s would give the sizes that were first seen. That those six had this cause is an inference. Our first guess, that refusals *after* the outage had added the time, was not borne out: the storm had many.

**Fix.** The judge now starts a gap 80 ms after the oldest bid that waited into the outage and got 503, but at most 3 s before the outage, and counts the lots that were still open then. Both records then pass, and its earlier tests of too much time are unchanged.
The rules now say where such a gap begins.

**Not done.** The whole of `process-faults-3` has still not been run on enough cores.
