# A small gateway in the storm

**Problem.** In [the full storm](bringing-the-room-back.md#every-run) with no fault, a two-core gateway's lane went from 42% busy to between 62 and 73%, and its door jammed in three runs of four. The servers, the load tool and the machines had all changed meanwhile.

## The question

It was written before any machine was borrowed. With one load tool and one machine whose network is a tunnel, does the new gateway cost more than the old one, and does a second lane or the optimising compiler give it room?
Loopback cannot answer that, since the tunnel takes the lane's core. One gateway's share of the bids needs nine machines.
