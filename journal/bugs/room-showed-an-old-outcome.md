# The room's display showed an old outcome

**Found by** a separately run test of the pages.

**How it showed.** It said "Sold" of a cancelled sale, and "Passed" beside the price of an after-sale.

**Cause.** An adjustment changes a lot's entry and not its state. Alone among the pages, the display worked out the status without the entry.

**Fix.** It uses the entry. **Cost:** none.

**Test.** "the room's display shows a cancelled sale as such", in `clients/web/e2e/corrections.js`.
