# A total above 2^53 was a penny out on the invoice page

**Found by** a separately run test of the staff pages.

**How it showed.** The page showed …632.84 where the export had …632.85.

**Cause.** `response.json()` rounds such a number.

**Fix.** Sums of money that are too large are read from their source text as a `bigint`.

**Cost.** A browser that does not give `JSON.parse` the source text still rounds.

**Tests.** `clients/web/e2e/crossings.js`.
