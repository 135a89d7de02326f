# The staff's page said "Not saved" of an edit that it had saved

**Found by** a separately run test of the staff's pages, with answers dropped.

**How it showed.** The first Save may or may not have been done. The second said that another request had changed the limit.

**Cause.** `saveFields` compared each field only with what had been shown.

**Fix.** A field that already has the wanted value is no clash. The first attempt compared with the whole body of the request. That holds the sale's
present currency, so it would have switched off the guard on amounts; only the edits count. The second took a limit of 0 for one already cleared, since 0 is falsy, and so undid a
colleague's bar on a bidder. A separately run test of this fix found that.

**Test.** "a save whose answer was lost is no clash with itself", in `clients/web/e2e/crossings.js`.
