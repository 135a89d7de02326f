# The load tool and the checker passed runs that shut bidders out

**Found by** a separately run test at full size, in which 7,612 timely bids got `closed` and the tool reported no violation.

**Cause.** Both accused only when they could show that a gateway had read the bid in time. A bid that never got in showed nothing.

**Fix.** The burden is reversed. A bid that was made in time and refused as `closed` fails the run, unless it has [an excuse that promise 7 names](../../docs/load.md#what-is-checked), and each excuse is counted.
The tool also waits 300 s for closes, where 60 s no longer outlasts a grace.

**Cost.** A client cannot tell a dead gateway from a jammed one. So a bid that had under 2 s to spare and met no answer is excused either way.

**Tests.** `InTimeCheckTest` and the checker's `test_in_time.py`.
