# `hammer + premium` was read as a hammer price

**Found by** a separately run test of imports.

**How it showed.** A client could have paid a quarter over her limit.

**Cause.** A plus before a charge always counted as leaving it out.

**Fix.** After the name of an amount it makes a sum, and is refused.

**Tests.** `NothingDroppedTest`.
