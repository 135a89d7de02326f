# A corrected list of booked charges was ignored

**Found by** a separately run test of [the fix for two systems](charge-booked-in-two-systems.md).

**How it showed.** An admin gave `replaces`, saw that `skip` lacked an id, and repeated the `PUT` in time. It got 200, and the charge was booked in the new system too. Nor did a repeat mend a mistyped new URL.

**Cause.** `replaces` was compared only with where the charges now go, which the first `PUT` had changed.

**Fix.** The URL under which they closed is kept, and matches too. `skip` counts for all former lots that go to the given address, whatever `replaces` names. A `replaces` that matches nothing moves nothing, and `failure` goes on naming the right URL.

**Test.** `ReceiverSwitchTest.aReplacementCanBeCorrected`.
