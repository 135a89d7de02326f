# An apostrophe stayed in some ids

**Found by** a separately run test of imports.

**How it showed.** `'099` became 099 but `'100` kept its mark, so a declined bidder and a seller could bid.

**Cause.** The apostrophe was known only as a guard for leading zeros.

**Fix.** It is removed unless a letter follows, and then too if the whole column has one. What follows is taken as it stands, which gives every refusal of an id a remedy in CSV.

**Cost.** An id that an earlier import stored with its apostrophe must now be written with two.

**Tests.** `NothingDroppedTest.anApostropheKeepsAnIdAsItIs`.
