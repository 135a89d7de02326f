# A form dropped the unit that was typed

**Found by** a separately run test of the pages in Chromium.

**How it showed.** In a sale in pounds, increments of `10%` were saved as £10, a limit of `$5,000` as £5,000, and a premium of `£5` as 5%.

**Cause.** One reader served amounts and rates, and stripped `%` and every currency sign.

**Fix.** An amount may bear only its own currency's sign, on every page. A rate may bear only `%`.

**Cost.** None.

**Test.** "a sign of another unit is refused, and not dropped", in `clients/web/test/money.test.js`.
