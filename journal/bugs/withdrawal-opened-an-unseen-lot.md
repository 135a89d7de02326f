# A withdrawal let the clerk open a lot that they had not seen

**Found by** a separately run test of format 7's fixes.

**How it showed.** The office withdrew the next lot just before the clerk pressed N or clicked. The lot that had moved up was opened, and its sealed book played.

**Cause.** Any lot that was no longer upcoming made way for the others at once.

**Fix.** Only a lot that has been opened does.

**Cost.** A press within 400 ms of a withdrawal must be repeated.

**Tests.** `clients/web/test/next-lots.test.js`.
