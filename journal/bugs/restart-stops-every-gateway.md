# `gavel restart` stopped every gateway at once

**Found by** a separately run test of the operator's tools.

**How it showed.** No gateway listened for 6 to 15 s. It took two cells of one gateway each, or one dead gateway of two.

**Cause.** The command waited only for the ledgers' health, and treated gateways of different cells as it does ledgers, which share nothing.

**Fix.** Gateways restart strictly in turn, the dead ones first. The receiver now goes first too, as the manual's order has it.

**Cost.** A local cluster with many cells takes longer.

**Tests.** `EverydayCommandsIT` has the dead gateway. The case with cells was run only by the script that found it.
