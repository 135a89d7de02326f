# Goods could change under a bid

**Found by** separately run tests of suspected limits and of the auction rules.

**How it showed.** A catalogue was imported again with a row put in above two lots of one title. A maximum on a ring of 3 carats bought one of 0.2.
Separately, a maximum with the edition of one chair was accepted on the lot's re-offer, and bought twelve.

**Cause.** Only the title stood for the goods. A re-offer copied the last change of its tax code, but not of its title or quantity.

**Fix.** From format 5, replacing a description, a condition or all of the images counts as a new title does: it needs `same_goods` under a bid, and refuses a bid from an older edition. A re-offer keeps all three changes.

Asking only when a description moves to another lot was the first idea. Two separate saves, or a row that falls off the end, would pass it. Asking for every change would stop a saleroom notice from being appended, so text that still contains the old passes.

**Cost.** Mending a typing error in the description of a lot with bids now needs `same_goods`. An addition that contradicts the old text is not noticed.

**Tests.** `UnseenChangesTest`.
