# A mailed link worked after sign-up was turned off

**Found by** [a test of signing in](../checking-sign-in.md).

**How it showed.** For its 30 minutes, the link still gave a token for a week.

**Cause.** Only the making of a link looked at the house's `--sign-in`.

**Fix.** Using one does too, and gets 401 otherwise. So a gateway that lacks the option takes no mailed link.

**Tests.** `EmailedLinkApiTest.itEndsWhenItsHouseStopsSigningPeopleInByEmail`.
