# Shard time comes from a quorum of clocks

**Problem.** The owner stamps every entry, and the stamp decides whether a bid was in time. One wrong
wall clock must neither close lots early nor freeze them.

**Options.**

| Rule | Clock an hour fast | Clock an hour slow |
|---|---|---|
| The owner's wall clock, never going back | closes an hour of lots at once | freezes for an hour |
| The last stamp plus monotonic time, for ever | fine | fine, but falls behind real time by every outage |
| The median of the clocks heard | fine with three heard; with one replica down, the "median" of two is a guess | likewise |
| Two quorum bounds (chosen) | fine | fine |

These were reasoned through, not built: each loses on a case that is a one-line test.

**Chosen.** Each replica runs the shard's clock on its monotonic clock, followers too, so a new owner
starts from a clock that was checked while all three were up. Nodes exchange wall clocks ten times a
second. The quorum-th highest reading is a time that a majority says has passed; the clock steps
forward to it. The quorum-th lowest is one that a majority says has not; above it, the clock runs 5%
slow. With three readings both are the median. With two they are the lower and the higher, so a clock
between them is left alone, which is right whichever is wrong.

Every error goes the safe way. Network delay makes a peer look slow, so closes can only be late. A
forward step of 2 s or more reaches the rules as a gap, and lots get that time back.

**Price.** If a majority of a shard's clocks are an hour fast and are then corrected, the shard needs
20 hours to slew back. Countdowns stay right, since clients count against server time, but lots close
early by the wall clock. Since 0.5.0 the quorum is [checked against every clock that its owner hears](disputed-time.md), and a shard that
is far ahead stands still.
