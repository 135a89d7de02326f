# Lanes' redials swamped a cold ledger

**Found** in [the full storm](../bringing-the-room-back.md). After a power cut, a ledger on a slow machine accepted 37 connections a second for over 20 s, and its thread took turns of up to 2 s.
When the ledgers lost power again during a restart, two of the three did so, and no shard had an owner for 26 s.

**Cause.** A lane dials again beside a link that is silent or relayed, and gave that attempt up for a new one every 0.6 s. A cold ledger's handshake takes longer.
So 24 lanes began 40 handshakes a second and finished none, and that work kept the handshakes slow. Ledgers' own dials had been mended of this, but this loop had its own timer.

**Fix.** A lane keeps an attempt whose connection the ledger's machine has taken. The link ends by itself if its handshake takes over 10 s. In the next power cut on the same machines, the slow ledger accepted 54 connections in all.

**Cost.** If a path breaks in mid-handshake, the lane's next direct dial can be 10 s away. It tries relays meanwhile, as before.

**Test.** `SlowHandshakeTest` fails without the fix. So does `TakenDialTest`. In the simulator, a paused process's kernel now takes a server's dial in every seed.
