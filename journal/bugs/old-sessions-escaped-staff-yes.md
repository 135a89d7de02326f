# Staff's sessions from 0.6.0 escaped `staff=yes`

**Found by** a separately run test of an upgrade.

**How it showed.** An admin who had signed in under 0.6.0 went on working after the upgrade, though their provider was now trusted only for bidders.

**Cause.** Such a session names no provider. It has the same claims as a token from `gavel token`.

**Fix.** One thing tells them apart. A session keeps its provider's `iat`, which is a whole second, and the command's date is in milliseconds. In a house with a provider that may sign in only bidders, Gavel now refuses staff's token if it has a whole second, no issuer and a life of 12 to 36 hours.
A new token that has that form by chance carries `no_session`, and is taken.

Ending all of staff's tokens at the upgrade would have stopped every house's programs. Leaving out the bound on the life would have stopped one in a thousand of their lasting tokens.

**Cost.** In such a house, one in a thousand of the day-long tokens that an earlier `gavel token` gave on the day of the upgrade is refused, and must be issued again. The check runs only when a token is first seen.

**Left.** A session that lasts over 36 hours or has no date, and the staff tokens that a session issued, last until they expire or are revoked. The latter look like those that a house's own signed token issued.

**Test.** `SessionApiTest.staffsSessionFromBeforeProvidersWereNamedNeedsTheTrustToo`.
