# A recovered close bore the backup's time

**Found by** the independent checker, which had been changed to overlook it.

**How it showed.** A lot's history showed it closing before its end.

**Cause.** Time stands still during a restore, and the event took the entry's stamp.

**Fix.** It takes the booking's time if that is later. The checker no longer substitutes it.

**Cost.** After a vouch the event has the time of the recovery, since refused bids may already follow the booking's.

**Tests.** `LostHistoryTest.aRecoveredCloseIsDatedAsItWasBooked`.
