# A token that was dated over a day ahead outlived its revocation

**Found by** a separately run test of [the fix for fast clocks](fast-clock-outlived-a-revocation.md).

**How it showed.** A token was made on a clock that was days fast, or with its `iat` in milliseconds. Its holder used it and was revoked, and it went on working.

**Cause.** A revocation was one date, which ended all tokens before it. Raising it past such a token would have locked the person out until then, so it was left alone.

**Fix.** Two rules, neither of which touches a token from a right clock.

- A gateway remembers each such date that it is shown (`DatesAhead`). At the person's next revocation it gives the directory a further entry, which ends that one date for good.
- Anyone who has ever been revoked gets 401 for a token that is dated over a day ahead, since nothing says that it came after the revocation.

**Cost.** A provider whose `iat` is in milliseconds cannot sign a revoked person in again, just as one that sends no `iat`. The list of revocations gains an entry, with no `by`, for each date.
A request by someone who has been revoked before costs one more hash look-up.

| Not chosen | Why |
|---|---|
| The second rule alone | The token would start to work a day before its date |
| Refuse every such token | A provider that writes milliseconds would sign nobody in |
| End for good a date that is first shown after the revocation | A gateway whose own clock is days slow, until that is corrected, would end good tokens everywhere. And a thief need only not show it, which is [the case with no fix](fast-clock-outlived-a-revocation.md) |

**A gap,** found by a separately run test of this fix. A token that the second rule refused was not remembered, so it outlived a further revocation. Its date is now noted first.

**Tests.** `RevocationApiTest.aTokenThatIsDatedOverADayAheadEndsWhetherOrNotItWasShown`, and the next two.
