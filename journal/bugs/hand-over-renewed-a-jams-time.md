# A planned change of owner renewed a jam's two minutes

**Found by** a separately run test, which kept one door jammed after a fault, and stopped the owner 100 s later.

**How it showed.** The end went on moving after the two minutes for which a fault's crowd may hold it.

**Cause.** A new owner took the outage's last piece for a fault, and the jam's own pieces kept that fresh.

**Fix.** The table of leases carries the last real fault's time, from format 7. The last piece now only shows that the crowd is still there.

**Wrong guess.** That was not the only cause, though the scripted owner's test then passed. In the simulator one hand-over in three still renewed the time.
A new owner presumes that there was no way in if ends had not become final for 1.5 s, and a jam holds them for up to 5 s. It still gives that time back, but counts a fault only if it has itself seen no way in.

**Cost.** At most one more table in the log for each fault that a jam follows, and [since then](next-owner-forgot-a-fault.md) for each fault.

**Tests.** `DoorsTest.theNextOwnerHasOnlyTheRestOfTheFaultsTime` and `JammedDoorsTest.plannedChangesOfOwnerDoNotRenewTheTimeForAFaultsCrowd`.
