# Approve on an old list lifted a colleague's decline, and an email could not be cleared

**Found by** a separately run test of the staff pages.

**How it showed.** A list still said Waiting, and Approve went through with no warning. Emptying an email closed the dialog as if it had
been saved.

**Cause.** The write named no prior state. Empty text means "keep" in a request, and there was no way to say "remove".

**Fix.** The page saves a bidder's fields only if they are still as shown, under [a revision](../revisions.md). It sends `clear_name` or
`clear_email` for an emptied box, and refuses an emptied paddle.

**Cost.** Two more reads for each save.

**Tests.** `clients/web/e2e/crossings.js` and `CrossingEditsApiTest`.
