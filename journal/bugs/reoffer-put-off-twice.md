# A re-offer is put off twice

**Open. Found by** a separately run test of imports.

**How it shows.** A file that names 2-R puts a sale off by a day, and one that names lot 2 by another. The re-offer then ends a day after the rest.

**Cause.** The first file does not move the void lot's turn, so `Turns.movedReoffer` adds both days. [The same fix](second-reoffer-left-behind.md) is left to try.

**Test.** `TimetableApiTest.aReofferThatIsNamedInTwoWaysIsPutOffTwice` pins it.
