# A lot's fourth short gap gave no time back

**Found by.** It was a known limit. A separately run test then showed it on real processes.

**How it showed.** Three stalls of a gateway moved an end. The gateway then died with a bid that it had read in time, and the
copy got `closed`.

**Cause.** A limit of three was meant to stop flapping from holding a lot open. Both checkers excused it.

**Fix.** The owner logs every gap as unlimited, and in format 3 a change of owner is one too. Limited gaps in older logs
apply as they did. A lane that speaks but lags no longer causes a gap every 1.5 s, which would now never end; the close waits
for it. The checkers' excuse is gone.

**Cost.** Lots stay open for as long as owners or gateways keep falling.

**Test.** `FinalEndTest.everyLostGatewayCostsAGapHoweverManyCameBefore`,
`DelayedBidsTest.everyFailoverGivesTimeBackHoweverManyCameBefore`.
