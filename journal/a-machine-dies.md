# A serving machine dies in a storm

**Problem.** When one of 22 broadcasters was killed at a storm's peak [on separate machines](broadcasters-on-separate-machines.md#300000-pages), its pages were current again after 3.5 s at p99, against an aim of 1.5.
Everyone's prices were 2 s late, closes 1.3 s, and most survivors reported themselves unfit. We had put all that down to the handshakes.

**Most of it was the gap.** The dead broadcaster's lease expires after 1.5 s, and the gap moves every end in its sales. Each page watches 48 lots, so each survivor woke 600,000 watches in one turn, and then sent 47 whole states to every page.
`MovedClocks` now spreads that news over up to 15 s, for lots that end later still.
