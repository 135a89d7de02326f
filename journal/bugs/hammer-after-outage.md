# After an outage the hammer fell on a bid that was read before it

**Found by.** A third separately run test of the record.

**How it showed.** All gateways lost the ledgers for 5 s. A bidder got 503 at one and obeyed `Retry-After`. The clerk's hammer, sent
later at another, was logged within 0.4 s of the links' return, and the bidder's retry was `hammered`: 5 rounds of 8.

**Cause.** `Hammers` gave up any lane that had been silent for 3.5 s, even if every lane had been. That time is meant for bidders
to move, and they had nowhere to go. The first lane back carried the hammer before the others had spoken.

**Fix.** `Roll` notes when 1.5 s have passed with no word from a lane that takes clients. No hammer falls then, or for 2 s after,
and a lane's silence counts only from that time. The 2 s are needed as well, because the roll forgets lanes after a long outage.

**Cost.** The first hammer after an outage waits 2 s, or 3.5 s if a gateway does not come back. A hammer waits while every gateway is stopping.

**Test.** `LiveHammerTest.theFirstGatewayBackFromAnOutageDoesNotCarryTheHammerPastTheOthers`.
