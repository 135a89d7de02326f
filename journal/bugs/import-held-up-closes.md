# A large import held up its sale's closes

**Found by** reading the import's design.

**How it showed.** While a committed list's rows moved into place, which takes seconds for 100,000, no lot of that sale closed.

**Cause.** A row may put off its lot's end, or change its buyer's paddle, so the timers waited for all of them.

**Fix.** In format 3 a due lot first has its own row, or its leader's, moved ahead of its turn, as a bid does.

**What remains.** A new lot has no timer until its row moves. The sale's current lot, its lists and staff's commands still wait.

**Tests.** `ImportTest`.
