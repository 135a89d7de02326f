# Results lifted a platform paddle's limit

**Found by** a separately run test.

**How it showed.** A platform sent each result as its lot sold, and its paddle won 1,500 under a limit of 500.

**Cause.** Naming the buyer took the hammer price off the paddle.

**Fix.** The adjustment records the paddle that its buyer stands for, and the lot counts against both. This is stored and not derived, because an adjustment from 0.7.0 did not count it, and undoing that one must take nothing off.

**Cost.** Results that 0.7.0 applied still do not count.

**Tests.** `TwinTest`, which fails with this fix taken out.
