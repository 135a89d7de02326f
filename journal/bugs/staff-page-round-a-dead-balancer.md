# A staff page that goes round a dead balancer lets lots close

**Open.**

**Found by** a separately run test of [the fix for such requests](request-round-a-dead-balancer.md).

**How it shows.** A gateway has `--checks` and no `--balancer`, and the checks stop. A clerk loads a page straight from it three times, 19 s apart. It forgets the checks, and a lot passes with no bidder able to reach it.

**Cause.** Every page begins with `GET /v1/gateways` with no token, which `WayIn` takes for a bidder's request. By reading, so is the handshake of a staff stream.

**Not tried.** Counting only requests with a bidder's token. Bidders who use streams alone would then not count, and lots would stay open for good once checks were turned off. With `--balancer`, no request from elsewhere counts.

**Test.** `WayInTest.aStaffPageThatGoesRoundADeadUnnamedBalancerStillCounts`, tagged `known-limit`.
