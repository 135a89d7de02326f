# "Print invoice" printed a lot that had gone to another buyer

**Found by** a separately run test of the pages in Chromium.

**How it showed.** A buyer's invoice was open while a colleague gave the lot to another paddle. The paper said £124 due, and the ledger billed someone
else.

**Cause.** The Invoices tab had been made to read again before printing. The page of one invoice had not.

**Fix.** It reads again too, and prints nothing if the read fails, there is no invoice any more, or the reader has left the page.

That left the browser's own Print, where a page cannot wait for a read. On the staff pages its key now presses the page's button. Its menu prints a line
that points to the button, except for 30 s after the button has printed.

**Rejected.** Ending that window at `afterprint`. Phones are reported to fire it before they lay out the paper, and none was at hand to try. For the same reason a second
`beforeprint` does not end it. A bidder's own invoice follows the stream, and was left alone.

**Test.** "one buyer's invoice is printed as it stands, or not at all" and "the browser's own Print puts no old invoice on paper", in `clients/web/e2e/crossings.js`.

A separately run test of this fix found that Ctrl+P printed no invoice with Caps Lock on, or on a layout without Latin letters. Both count now.

It also found that for 30 s after the button, the menu printed the screen as it was, even after an adjustment. In that time the page now makes one blocking read at `beforeprint`: of the invoice,
or for the list, of the sale's summary. Unless the answer is what the button read, the paper has only the pointer. Reading the list again ends the 30 s too, since that read may fail halfway.

**Cost.** A gateway that freezes within those 30 s holds up a print from the menu, and the page with it. A phone that lays out its paper late gets the pointer if the sale has moved on meanwhile.
Only desktop Chromium was tried.

**Test.** "just after the button, the browser's own Print takes only what is unchanged", in `clients/web/e2e/crossings.js`.
