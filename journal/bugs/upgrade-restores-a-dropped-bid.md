# After the upgrade, a book put back a cancelled buyer or a lowered maximum

**Found by** a separately run test of imports.

**How it showed.** Format 4 imported the book. In format 5 the same file made a cancelled buyer lead the re-offer, or raised a maximum that had been lowered.

**Cause.** Format 4 kept no amounts, and only a drop with the code `struck` stood in for them.

**Fix.** Any dropped bid whose amount is not on record puts the client's higher rows in doubt. A client who has a bid but no record is looked for among the lowerings in the lot's history.

**Cost.** That look reads up to 500 events, once for each such client on a lot that staff have written to. A longer history counts as a doubt.

**Rejected.** Doubting every raise on a lot that staff have written to, since that is every lot made by hand.

**Tests.** `FilesAfterUpgradeTest`.
