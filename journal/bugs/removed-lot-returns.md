# A deleted or renumbered lot was listed again

**Found by** a separately run test of imports.

**How it showed.** Its row came back if the title differed at all, or `001` had become `1`.

**Cause.** The check compared the exact id and the last file's title.

**Fix.** It asks whether a lot with that id was removed. Only a file that has the old title under another number may reuse it unasked.

**Tests.** `FilesAndEditsApiTest`.
