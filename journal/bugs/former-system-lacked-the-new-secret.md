# Calls to a former accounts system were not signed with a new secret

**Found by** a separately run test of [the fix for two systems](charge-booked-in-two-systems.md).

**How it showed.** A house replaced its secret and gave the new one to both of its systems. The former one then refused every charge.

**Cause.** A shard kept a former address as it was at the move, secret and all.

**Fix.** Calls to a former address are signed with its own secret and with the present ones, so it may have either.

**Cost.** Whoever keeps the former system sees signatures of the new secret. They cannot make others, but could pass a call on to the present system within five minutes. To shut that keeper out, name the address as `replaces`, after which it gets no calls.

**Test.** `HouseIT.anUnansweredChargeStaysWithTheSystemThatMayHaveBookedIt`.
