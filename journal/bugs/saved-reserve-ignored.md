# A saved reserve was ignored, and the lot sold below it

**Found by** a separately run test of the auction rules, on real processes.

**How it showed.** A clerk lowered the wrong lot's reserve from 500 to 50. An admin saved the lot with 500, and got 200. It sold for 100.

**Cause.** A save was compared with the entry last given, which still said 500. That was meant to keep a file from undoing a lowering, but files have since had their own memory of cells.

**Fix.** From format 5, a save that is not from a file is compared with the reserve in force. It applies before the first bid, and is refused after it.

**Cost.** A program that sends its whole list again must send a lowered reserve as lowered.

**Tests.** `CatalogueEditsTest`, which had asserted the silence. `TwinTest` now saves lots with the reserve in force.
