# After a restore, an adjustment charged by the backup's terms

**Found by** a separately run test of the operator's tools.

**How it showed.** A lot was booked at 100000 with a premium of 25000 and tax of 5000. After the restore, changing only its buyer booked 100000 and nothing else.

**Cause.** A booking has amounts but no terms, and the recovered close froze those of the backup.

**Fix.** For a recovered close, an unchanged hammer keeps its amounts. Another hammer uses the sale's present terms, or else the frozen ones, but only if
they give the amounts that were booked. Otherwise it is refused as `terms_unknown`.

**Cost.** Staff may have to enter the lost terms first. Two tables of premiums that agree at the booked price cannot be told apart; the present one is taken.

**Later.** That was a guess, and 0.5.0 dropped it: staff give the premium and tax.

**Tests.** `LostHistoryTest.anAdjustmentNeverGuessesTheTermsOfARecoveredClose`.

**Other ways.** Putting the terms in the webhook would settle it, but changes bytes that receivers compare, and does nothing for what is already booked.
