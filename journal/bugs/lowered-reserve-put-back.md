# The same file put a lowered reserve back after any edit of the lot

**Found by** a separately run test of imports.

**How it showed.** Import 900, lower it to 500, read the entry and save it with a new description, import the same file: 900.

**Cause.** A row is compared with what staff last sent, and the edit had made that 500.

**Fix.** In format 3 the lot remembers the reserve that such an edit superseded, and a file that repeats it changes nothing. Keeping 900 as
the catalogued reserve was rejected: a later `PUT` of 900 would have been answered 200 and ignored.

**Cost.** A file cannot restore exactly that reserve until it has given another; a `PUT` can.

**Tests.** `CrossingEditsApiTest.aLoweredReserveOutlastsAnEditAndTheSameFile`.
