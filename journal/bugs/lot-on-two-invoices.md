# A list of invoices billed one lot to two buyers, or to none

**Found by** reading, and then shown by separately run tests of the rules and of the staff pages.

**How it showed.** While a lot was adjusted back and forth, 68 of 104 lists were wrong. "Print all" printed 701 lines for 700 lots, with no
race.

**Cause.** The gateway joined reads of 100 lines, each from its own moment, and the page added new pages to those it had loaded earlier.

**Fix.** Closes and adjustments already have a sequence. The first read names the next one as its moment, and later reads and the cursor
leave out all that came since. For that, format 3 keeps an adjusted lot in its former buyer's index. Results and the export do the same for
who owes what. "Print all" reads everything afresh.

**Cost.** One index entry for each former buyer. A cursor is 128 digits longer, so that a gateway of 0.3.0 refuses it rather than take it
for an id and end the list early.

**Tests.** `OneMomentApiTest` and `clients/web/e2e/crossings.js`.

**Rejected.** Starting again whenever a close or an adjustment intervenes would never finish while a large sale is closing.
