# A ledger that could not write to the store was still bound

**Found by** a separately run test.

**How it showed.** The store refused A's writes. C was logged as absent, and returned as B died. A and C then took no bid until the store took writes.

**Cause.** A told its fellows that it could write a release if it could list the store.

**Fix.** The probe now writes an object, and a failing archive counts too. Bids went on after 0.1 s.

**Cost.** One empty object for each ledger under `absences/`, which is written again each second while a fellow is down.

**Tests.** `ServingQuorumTest.aNodeThatCannotWriteToTheStoreIsNotBound` failed before.
