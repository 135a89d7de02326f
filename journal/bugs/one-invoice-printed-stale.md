# "Print invoice" printed a lot that had gone to another buyer

**Found by** a separately run test of the pages in Chromium.

**How it showed.** A buyer's invoice was open while a colleague gave the lot to another paddle. The paper said £124 due, and the ledger billed someone
else.

**Cause.** The Invoices tab had been made to read again before printing. The page of one invoice had not.

**Fix.** It reads again too, and prints nothing if the read fails, there is no invoice any more, or the reader has left the page. The browser's own
Print command still prints the screen as it is: a page cannot wait for a read there.

**Test.** "one buyer's invoice is printed as it stands, or not at all", in `web/e2e/crossings.js`.
