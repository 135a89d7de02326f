# "5,000" was read as 5 in currencies with three decimals

**Found by** separately run tests of the bidder's and staff's pages.

**How it showed.** The page wrote "KWD 1,200", and saved a typed "5,000" as 5 dinars. In German it refused "1.500" in pounds,
though it writes amounts so.

**Cause.** The parser ignored the locale, and took either mark for the point.

**Fix.** numerals.js takes the marks, digits and sign from the same `Intl` format that writes the amount, and that reading wins.
Other text is accepted only if the common notations agree on it. Forms are filled with the local decimal mark, or a German form
would have read its own "1.500" as thousands.

**Cost.** "450,000" is now refused on a German device for a currency with two decimals, so the form's hint has no separator.

**Tests.** money.test.js reads back what 18 locales write in four currencies; in the browser, "thousands of dinars".
