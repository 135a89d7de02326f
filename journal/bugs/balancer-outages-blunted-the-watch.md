# Each outage of the balancer doubled the time to notice the next

**Found by** a separately run test, with HAProxy and the bundled settings.

**How it showed.** HAProxy was down for 5 s and then for 9 s, and back for 2 s after each. Its third death was noticed after 11 s in place of 3 s, and a lot that was due 8 s into it sold.

**Cause.** The gateway took the longest recent gap between checks for their interval, outages included. Its patience went from 3 s to 7, 15 and 31 s, with no cap.

**Fix.** Once checks have shown a rhythm, [only another rhythm changes the interval](../learning-a-balancers-checks.md). That page also lists what remains.

**Cost.** A balancer whose checks are slowed is taken for dead between the next four, or up to about 35 if they are uneven, unless clients come.

**Tests.** `BalancerChecksTest.outagesInARowAreEachNoticedAsSoonAsTheFirst` and `soAreThoseOfTwoBalancersThatCheckInTurn`. Three more there guard against false alarms.
With HAProxy, the third death was noticed after 3.0 s in one run.
