# A timed sale's page kept naming an old current lot

**Found by** a separately run test of the pages' fixes. The bug was never released.

**How it showed.** After a look at the Closed tab, the page said "Follow the sale, now at lot 2" for good, with the sale at lot 4.

**Cause.** A page with no open lot watches the current one, so as to notice a cut-off gateway. That set `board.current`, which until then only live sales had, and nothing kept it fresh afterwards.

**Fix.** The stream forgets the current lot when it stops watching it.

**Test.** "the current lot is forgotten once it is no longer watched", in `clients/web/test/stream.test.js`.
