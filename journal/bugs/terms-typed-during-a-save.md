# Terms that were typed during a save showed under "Saved."

**Found by** a separately run test of the pages in Chromium.

**How it showed.** A premium of 42 was saved through a stalled gateway, and corrected to 24 meanwhile. The form showed 24 and "Saved.", and buyers were charged 42%.

**Cause.** A busy form ignores a second Save. It kept the correction, but spoke only of the first.

**Fix.** If the form differs from what was saved, it says that this is not saved yet.

A dialog, and the forms of a new sale, a registration and a sign-in, leave the page on success, and would drop a correction likewise. While one waits it undoes any change, and says why. An import says that a change made during it is not imported.

**Failed attempt.** Refusing only typing, in dialogs, missed their lists and the other forms.

**Test.** "terms that were typed during a save are not called saved", in `clients/web/e2e/crossings.js`, and the four tests after it.
