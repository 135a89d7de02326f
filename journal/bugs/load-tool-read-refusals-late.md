# The load tool blamed Gavel for its own delay

**Found by** the gate, on a starved machine.

**How it showed.** In the storm of 20,000 bids with a killed owner, bids got 503 within 1.5 s of the end, and their retries got `closed`. If true, that breaks promise 7.

**A wrong first step.** I made the check count only bids that were also written in that last 1.5 s, and allowed `disconnected`. That would have hidden a gateway that sits on its refusals or drops its connections, and I had no evidence that it did neither. Both changes are undone.

**Cause.** I ran the storm on two cores beside three busy loops, and captured the loopback packets. Two of seven runs raised the alarm, one of them with the capture. There the lot ended at 9.84 s, and the last 503 before that was on the wire at 6.92 s, so Gavel had given 2.9 s.
The tool read the ten refusals that it reported between 8.35 and 9.64 s, 1.9 s or more after they had arrived. The check took the time of reading for the time of arrival.

Two other runs reported `disconnected`. A bidder gives up after 5 s and drops its own connection, which is a demand on speed.

**Fix.** Each attempt records the last moment at which the tool had read all its input, and the check uses that. While the tool keeps up this is one poll before the reading, so the check is as strict as it was, and a gateway that is slow to send a 503 still fails it.
A second reader pointed out that a lagging tool would then excuse a late 503 in silence. So a refusal that is in doubt still fails the run, as such, except with `--any-speed`.
With `--any-speed` a bidder never gives up, so any dropped connection is the gateway's doing, and fails the run.

**Tests.** `InTimeCheckTest.allowsA503ThatMayHaveLainUnreadOnlyAtAnySpeed` and `catchesA503ThatTheGatewayWasSlowToSend`.
