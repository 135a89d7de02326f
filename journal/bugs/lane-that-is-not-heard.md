# A lane that heard the owner, but was not heard, lost its bidders the lot

**Found by** the simulator's [sick gateways](../many-gateways-in-the-simulator.md): with 40% packet loss, a bid that was read in time was refused as `closed`.

**How it showed.** Reduced, it is a cut from one gateway to the owner alone, in that direction only. A bid read 0.3 s early lost at
2 of 49 timings of the cut, though the gateway reached both other ledger nodes throughout. Only the simulator has shown it.

**Cause.** A lane [redialled and tried relays](dead-link-to-owner.md) only when a node fell silent. This owner went on sending beats
until it closed the link after 2.5 s, and the lane then waited 1 s more. That is all of the 3.5 s that a silence and its gap allow.

**Fix.** A node echoes each watermark that it has read. One that has sent beats without echoes for 0.6 s now counts as silent, so the
usual second link and relays follow. The wait starts at the first beat that lacks an echo. Counting from the last echo would make a lane
abandon a good link after a stall of the node, and send its calls twice. A link that lags steadily still has echoes, and is kept.

**Wrong guess.** The first ten timings all passed, which suggested that the fault lay in the simulator alone. Part of it did.

**What remains.** A link that has never had an echo is not judged. With 40% loss on every link, 6 of 9 five-minute evenings lost a bid
before the fix, and 3 of 9 after. Those were not traced; see [gateways that look dead](gateway-that-looks-dead.md).

**Test.** `UnheardLaneTest`, all of whose cases fail without the fix.
