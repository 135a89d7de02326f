# A console whose token had expired went on with an old reserve and pause

**Found by** a separately run test of the pages in Chromium.

**How it showed.** Prices moved, and the console said "Reserve £900 met" and "The sale is paused" of a running sale whose reserve was £200.

**Cause.** The banner watched only the stream, which needs no token. The reserve, the leader and the pause are read over HTTP, and failures of those
reads were dropped.

**Fix.** After a 401 the banner says why, the reserve and the pause are taken off the screen, and keys are refused with that reason. The page stays,
since its log may tell of a command in doubt. If the reads fail or hang in any other way for 4 s, the banner says that those three may be out of date.

**Test.** The two whose names begin "a console whose", in `clients/web/e2e/keys.js`.
