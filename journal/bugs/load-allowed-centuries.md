# `gavel load` allowed its clock an error of centuries, and so checked no times

**Found by** reading the figures of a run of `bench/outages`, which had `clock_uncertainty_ms` at 9.2e12.

**How it showed.** Not at all: runs on one machine reported no violation. The check that no lot is shown closed before its end could not fail, and no
refused bid counted as written in time.

**Cause.** A [fix to the Java client](clocks-claimed-too-much.md), `01fcec7`, made a clock that has had no pong admit that it knows nothing. The load tool
had used just such a clock to mean "this machine's own". No release had the fault, but every figure of `violations` and `late_refusals` from a one-machine
`gavel load` between that commit and this fix lacks those two checks. The outside checker does not use that clock.

**Fix.** A run on one machine passes an offset and an uncertainty of zero.

**Test.** Every run in `LoadIT` now requires a finite uncertainty.
