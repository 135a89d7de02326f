# One client's slow hello moved ends

**Found by** a separately run test of [the rebuilt door](../bids-first-at-the-door.md). No release had it.

**How it showed.** On an idle cluster, one client sent its TLS hello 0.7 s after connecting, as when a packet is lost. Ends moved with no fault.

**Cause.** A connection's wait was counted from its accept. One that had been silent for 0.5 s joined a line with that wait behind it, so the lane told owners that its door was jammed.

**Fix.** The wait begins when the connection joins a line, less the time for which its whole hello lay unread. A broadcaster already counted from when input was ready.

**Cost.** None.

**Tests.** `NewcomerTest.aClientsOwnSlownessIsNoJam`, and `NewcomerTest.theTimeThatAHelloLayUnreadIsAWaitAtTheDoor` for the wait that must still count.
