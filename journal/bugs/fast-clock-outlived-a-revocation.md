# A token from a fast clock outlived its revocation

**Found by** reading.

**How it showed.** An admin's token was made by `gavel token` on a clock one minute fast. She used it and was revoked. It went on working, and so did all that she had issued.
An identity provider with a fast clock did the same for anyone who had signed in lately.

**Cause.** Such a token is ordered among revocations by its own date alone.

**Fix.** A gateway remembers each date that was still to come when a good token showed it. When it hears of a revocation of that person, it raises the revocation's date above that one,
and gives the directory the new date, as it would give back a revocation that a recovery lost. So the token ends everywhere if any running gateway has seen it.

**Cost.** Until that date has passed, a new token for the person from a right clock counts as revoked. One from `POST /v1/tokens` works at once. The list of revocations gets a second entry, with no `by`.

**Two regressions,** found by a separately run test. A token that was issued between the revocation and its raising bore the first date, and was ended in ten tries of ten. The second entry now names that date, and spares it (`Revoked`).
And an `iat` in milliseconds raised a revocation to the year 58993. A date over a day ahead now raises none, and is [ended by itself](far-dated-token-outlived-a-revocation.md).

| Not chosen | Why |
|---|---|
| Refuse a token until its date | It then starts to work after the revocation. A provider that is two seconds fast would also fail every sign-in |
| Add a margin to each revocation | No margin is enough, and any refuses the bidder who signs in again at once |
| Raise the date by the latest that any of the house's tokens has shown | One wrong laptop would lock out everybody who is revoked |

**No fix exists for a token that was never shown.** One made at noon on a clock a minute fast has the same bytes as one made at 12:01 on a right clock. If the revocation is at 12:00:30, and the token
first comes at 12:02, one must be refused and the other taken. The same holds if every gateway that saw it has restarted before the revocation.

**Tests.** `RevocationApiTest.aTokenFromAFastClockEndsEverywhereIfAnyGatewayHasSeenIt`, and the four after it.
