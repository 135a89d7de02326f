# Clients stayed for ever on a gateway that had lost the ledgers

**Found by** separately run tests of the clients and of the bidder's page.

**How it showed.** With one gateway cut from the ledgers, both clients and the room display showed an open lot at 100 long after
it had closed at 200. No other gateway was tried.

**Cause.** They left only on silence, and that gateway still answered pings.

**Fix.** Once a lot has been stale for 2 to 4 s, the client opens a second, anonymous socket to the next gateway and watches that
one lot. A first state is confirmed with the owner, so getting one proves that gateway better, and the socket becomes the
connection. With a single address it is tried again, since it may be a balancer's. The pages' requests follow their stream to its
gateway.

**Cost.** In a real outage each client opens one socket with one watch after 2 to 4 s, again after 4 to 8 s, and then every 8 to
16 s.

**Tests.** stream.test.js and `LotStreamTest`; in the browser, "pages leave a gateway that has lost the ledgers".

**What did not work.** Having the gateway send its clients away was rejected: it cannot tell its own fault from an outage, and one
that is cut from a single owner looks well. Scouting after a refusal for room was rejected too, since a lone watch always fits,
and clients would swing between full gateways.
