# An onlooker kept an unreachable sale closing

**Found by** a separately run test of the rule that a guest is a way in only to the sales that its bidders use. It was never released.

**How it showed.** A bidder read a lot once through a guest, 25 s before its end, and left. A stream with no token watched there. The cell's own gateway died, the lot was sold on time, and a rival got `closed`.

**Cause.** Bidders who watch were counted afresh only each minute, so a watched sale stayed in use for two. But a lane's subscriptions do not say whose they are, and anybody's counted.

**Fix.** Bidders' streams are counted every 5 s, and every sale falls out of use after 10 s. The special case for subscriptions is gone.

**Cost.** With cells, each lane walks its sockets every 5 s, where it did so each minute. That was not timed.

**Tests.** `OnlookerAtAGuestTest`.
