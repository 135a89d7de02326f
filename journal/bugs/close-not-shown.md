# One gateway's watchers never saw a lot close

**Found by** a separately written check of clients' records under load and faults. **Still open: seen once, not diagnosed, and it has no test.**

**How it shows.** Over 5 s after a re-offered lot was sold, the watchers on one gateway still had it as `open`, with no `stale`, and its buyer
had not been sent `won`. The lot's end fell 3 s after the other gateway was restarted. Owners had been killed, paused and cut off earlier in the run.

**Cause.** Unknown. The same check did not show it in 24 runs of 0.3.0, so it may have come with the changes to watches, relayed links or the sweep.
