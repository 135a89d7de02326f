# One bidder's registrations got other sales' bids refused

**Found by** a separately run test of the cluster under stress.

**How it showed.** One token repeated a 6 KB registration on 12,000 connections. 23 of 56 bids in another sale got `overloaded`.

**Cause.** Only bids were charged to a bidder's rate, though a registration and a sign-in are logged too.

**Fix.** Both are charged to it, a registration by its size.

**Cost.** None for ordinary use: a registration counts as one or two bids.

**Test.** `GatewayLimitsTest.aBiddersRegistrationsAreChargedToTheirBidRate`.
