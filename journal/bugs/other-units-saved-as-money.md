# Percentages, cents and other currencies were saved as the sale's money

**Found by** a separately run test of imports.

**How it showed.** `Reserve %` of 80 became £80. So did `(cents)`, `(USD, excl. VAT)`, cells formatted in `zł`, and rows with a
Currency of USD. `£8-12,000` gave a low estimate of £8.

**Cause.** A code was looked for only at a heading's end, and no sign made of letters was known.

**Fix.** Every word of an amount's heading and format is checked against the codes, ICU's signs, and words for fractions and multiples.
A Currency column must agree. A range whose high end is over 100 times its low end is refused.

**Cost.** A rare true range such as `1-200` needs two columns.

**Test.** `TwoReadingsTest.aHeadingInAnotherUnitIsRefused`, `aColumnOfCurrenciesMustAgree`;
`WrittenWorkbookTest.aFormatInAnotherUnitIsRefused`.

**Wrong turns.** `Reserve (all in)` was first refused, as Albanian lek. Excel's built-in formats 5 to 8 were reported as dollars, but
they show the reader's own currency, so they state none and still pass.
