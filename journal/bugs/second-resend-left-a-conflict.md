# After two resends one copy stayed in conflict

**Found by** a separately run test of the recovery's fixes.

**How it showed.** `gavel resend` met a conflict and was run again. `gavel vouch --bookings` overruled the close, but the sale kept one unsettled, and no later vouch cleared it.

**Cause.** Each resend queued a copy. [The lot took up only the last](resent-conflict-never-cleared.md), and once it agreed with the books nothing looked at the others.

**Fix.** A close is not queued while a copy of it waits. When a lot takes up its copies, it drops all but the last of each, which also covers adjustments. There is no cost.

**Test.** `OverruledTailTest.aConflictThatAResendMeetsIsCleared`, with three resends.
