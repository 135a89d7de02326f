# Terms that were typed during a save showed under "Saved."

**Found by** a separately run test of the pages in Chromium.

**How it showed.** A premium of 42 was saved through a stalled gateway, and corrected to 24 meanwhile. The form showed 24 and "Saved.", and buyers were charged 42%.

**Cause.** A busy form ignores a second Save. It kept the correction, but spoke only of the first.

**Fix.** If the form differs from what was saved, it says that this is not saved yet.

A dialog closes on success, and would drop a correction likewise, so while it waits it takes no typing, and says why.

**What remains.** A choice from a dialog's list, or anything in the form of a new sale, is still dropped if it is changed during the wait. The page then goes on with what was saved.

**Test.** "terms that were typed during a save are not called saved", in `web/e2e/crossings.js`, and "a dialog whose request has gone takes no correction" beside it.
