# A longer file of results was taken under a used key

**Found by** a separately run test.

**How it showed.** A file of 100 rows, and then those with one more, both got 200 under one key.

**Cause.** Each part was compared only with itself.

**Fix.** Every part carries the hash of the whole request, and is known by that.

**Cost.** A retry must have the same bytes, and not merely the same rows.

**Tests.** `CarelessFilesApiTest.aLongerFileOfResultsIsAnotherRequest`.
