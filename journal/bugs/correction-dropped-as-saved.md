# Staff's correction of a slip was dropped, with "Saved."

**Found by** a separately run test of the pages, over faulty links.

**How it showed.** A premium of 42 was saved for 24, and the answer was lost. Staff typed 24 again and saved. The page said "Saved.", and the ledger had 42.
A bidder's limit did the same.

**Cause.** The forms send only what differs from what they first showed, so a value that was typed back was not sent.

**Fix.** A field of a save that may have been done counts as edited from then on. If that save was done, the next is refused as a clash, and the page shows
what the ledger has. The correction can then be made.

**Cost.** The correction is typed once more. Taking one's own earlier value for no clash would spare that, but
[two such attempts](own-save-called-a-clash.md) had each switched off a guard.

**Test.** "a correction after a save in doubt is not dropped as no edit", in `clients/web/e2e/crossings.js`.

**A regression,** found by a separately run test of this fix. In a bidder's dialog the old figure may be the sale's own limit, so sending it after a save that had in fact failed made it the bidder's
for good. And if that save had worked, every correction was refused with no way out shown. That dialog now takes no other values after a save in doubt, and says to open it again.
