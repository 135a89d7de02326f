# A file overwrote lots that a program had sent in a long list

**Found by** a separately run test of imports.

**How it showed.** An empty cell cleared a reserve if the list had 299 lots, and was refused if it had 49.

**Cause.** Lists that go in steps left no mark of staff on their lots.

**Fix.** Installing such a row marks it.

**Tests.** `FilesAndEditsApiTest`.
