# Broadcasters on separate machines

## The questions

Each was written before its machines were borrowed. [The throttled rig](throttled-rig.md) cannot answer them: its tunnel costs the same wherever a packet goes, it has one serving machine, and its quota is only a model of a host's.

1. **On the same small machines, how do 0.6.0's gateway, today's gateway, the broadcaster and a bare loop compare, and on what does the broadcaster's machine spend its time?** Four broadcasters and a gateway, with pages on eight machines, are enough.
2. **What do 300,000 pages wait, on 24 two-core machines for both roles together?** The slowest machine sets the p99 and every close waits for all, so only the full size tells. The same machines answer for 15,000 first bids, and for a broadcaster that dies at the peak.
