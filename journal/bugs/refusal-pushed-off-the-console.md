# A long title pushed the console's refusals off the screen

**Found by** looking on the console for [the room display's bug](price-pushed-off-the-screen.md).

**How it showed.** With a title of 800 characters, a refusal was drawn 230 pixels below the foot of a laptop's screen. The key seemed to have
worked.

**Cause.** The title had no limit to its height.

**Fix.** The console shows two lines of a title, on the block and among the next lots.

**Cost.** The rest of such a title is not shown there.

**Test.** `clients/web/e2e/keys.js`.
