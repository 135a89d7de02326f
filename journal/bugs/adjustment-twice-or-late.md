# An adjustment counted twice, or a late one overturned a confirmed one

**Found by** a separately run test of the staff pages.

**How it showed.** With both gateways out, pressing Adjust again booked two adjustments. One held in a frozen gateway later billed the lot
to the buyer whom staff had since corrected.

**Cause.** Each press took a new key, and an adjustment did not name what it followed.

**Fix.** The dialog keeps a request's key while its outcome is unknown, and all four corrections name [a revision](../revisions.md).

**Cost.** The console reads the summary when such a dialog opens.

**Tests.** Two in `clients/web/e2e/crossings.js`.
