# An image put in front made the unchanged file be refused

**Found by** a separately run test of imports.

**How it showed.** With `edits=replace` the lot then had one image twice.

**Cause.** The cell was padded with the lot's further images before it was weighed.

**Fix.** A cell that repeats the last file's is weighed as it is, and padding adds no image twice.

**Tests.** `FilesAndEditsApiTest`.
