# A recovery did not fence a former accounts system

**Found by** a separately run test of [the fix for two systems](charge-booked-in-two-systems.md), which had caused it.

**How it showed.** A lost owner's after-sale reached a house's former system after a restore had read its export. It was booked, and the lot was sold again.

**Cause.** Former addresses now get charges, but a recovery's marks went only to the present one.

**The first fix** sent them marks and did not wait, since a former system is often gone. One that was down during the recovery could still book a late call.

**Fix.** The house is held until the exports have the marks of every address that can have been called. Gavel already had the word for a system that is gone, `replaces`, and it is needed once, not at each recovery.

- The addresses come from the directory, since a shard may have lost every sale of the house.
- Only those with a hand-over in the books count, so a mistyped URL holds nothing up. Of two addresses in one export, only the newer counts.
- Each URL has marks of its own. At first only former ones did. But an admin who gives a lost former URL again makes it the present one for a moment, and its export could then have passed for the real present one's.

**Cost.** A house that shut a system down and never said `replaces` is held after a recovery until its admin does. Its `failure` says so.

**Test.** `HouseRecoveryIT.aHouseIsHeldUntilItsFormerSystemIsFencedOrReplaced`.
