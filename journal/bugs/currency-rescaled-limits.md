# Correcting a sale's currency multiplied its bidders' limits

**Found by** a separately run test of the staff pages.

**How it showed.** A limit of 50,000 in a sale with no lots yet became 5,000,000 when GBP was corrected to JPY, and a bid of that much was accepted.

**Cause.** Limits are kept in minor units, and only lots fixed the currency.

**Fix.** A change to a currency with other decimal places is refused while a bidder has a limit. A mark in the command turns the check on, so older
log entries apply as they did. The gateway sets it once the sale's shard is in format 3.

**Cost.** One more read when a sale's terms are saved. With over 2,000 bidders the change is refused unsearched, so that it cannot hold up the shard.

**Rejected.** Rescaling the limits guesses that the figure was meant, and not the worth.

**Test.** `ReimportApiTest.aCurrencyOfOtherMinorUnitsWouldRescaleLimits`.
