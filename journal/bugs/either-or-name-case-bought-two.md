# An either/or client bought two lots through a name's case

**Found by** a separately run test.

**How it showed.** A file put lots 1 and 2 in group `A`, and a program put lot 3 in `A` too. Ada was charged for lots 1 and 3.

**Cause.** Files and the staff page put the name in small letters, the API did not, and the ledger compared exactly.

**Fix.** `EitherOrs.indexOf` ignores case in format 7. An exact match comes first, since a client may already have both `a` and `A`. Those stay two groups.

**Cost.** None seen.

**Tests.** `TwinTest`, which fails with this fix taken out.
