# Clocks that jumped years ahead deleted sales and the archive's history

**Found by** reading, when the cold store was built.

**How it showed.** In the simulator, every clock was put 1,000 days ahead. A sale with a period of 400 days was deleted within seconds, and the archive could no longer be restored to the moment before the jump.

**Cause.** Ages were judged by the agreed time alone.

**Fix, cost and tests.** See [Deleting after the clocks jump](../clock-jumps.md).
