# A staff page that went round a dead balancer let lots close

**Found by** a separately run test of [the fix for such requests](request-round-a-dead-balancer.md).

**How it showed.** A gateway had `--checks` and no `--balancer`, and the checks stopped. A clerk loaded a page straight from it three times, 19 s apart. It forgot the checks, and a lot passed with no bidder able to reach it.

**Cause.** `WayIn` counted every request that it could not show to be staff's. But each page begins with `GET /v1/gateways` with no token, and a stream's handshake has none either.

**Fix.** It now asks for evidence. With `--checks` and no address to go by, only a bidder's good token counts, in a request or in a sign-in on a stream. A new gateway follows the same rule, so staff who try one out no longer open it.

**A wrong guess.** This fix had been put aside because bidders who use only streams would never count. Their sign-ins serve.

**Cost.** After such a gateway's start, visitors who have not signed in no longer cut its minute's wait short. That matters only while no other gateway is a way in.

**What remains, and why no fix exists.** A bidder who goes round an unnamed balancer counts, and so does anyone at a new gateway that has neither option.
The gateway gets the same bytes from the same address as it would if that address were the balancer's, and then they must count. The address of the checks is no guide, since many balancers check from one address and pass clients on from another.

**Tests.** `WayInTest.norDoesAStaffPageThatGoesRoundAnUnnamedOne` and the two after it, of which the last pins what remains.
