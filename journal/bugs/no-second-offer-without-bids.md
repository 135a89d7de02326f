# A passed or withdrawn lot could not be offered again without its bids

**Found by** a separately run test of the auction rules, on real processes.

**How it showed.** The manual gives that as the way to correct a closed lot. The answer was 409 `closed`.

**Cause.** Second offers came with `carry_bids`, and only a cancelled sale was later freed of that condition.

**Fix.** From format 5 any lot that is left unsold may be offered again either way.

**Tests.** `RoomReplayTest`. `StrikeTest` had asserted the refusal.
