# Strangers could hold all of a gateway's room for bodies

**Found by** separately run tests of access control and of the cluster under stress.

**How it showed.** About 1,100 connections with no token each sent all but the last byte of a 256 KiB body. Every catalogue page and
every list from staff then got 503.

**Cause.** Requests and answers of all callers shared one budget, and the caller was checked only above 256 KiB.

**Fix.** `BodyRoom` has three budgets: staff's, the public's requests, and the public's answers. Refusing large bodies with no token
would not have been enough, since a bidder's token is easy to get and anyone can leave a page unread. When the public's answers fill
their room, the reader that has held one for longest, and for over 2 s, is disconnected.

**Cost.** Up to 144 MiB more of the gateway's heap.

**Tests.** `GatewayLimitsTest.largeBodiesShareABudgetThatIsGivenBack` and `aSlowReaderGivesWayWhenThePublicsAnswersFillTheirRoom`.
