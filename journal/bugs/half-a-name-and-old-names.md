# A list of bidders shortened a name, or undid an edit from before an upgrade

**Found by** a separately run test of imports, and by reading.

**How it showed.** `ann,,Lee` under First Name and Last Name turned "Ann Lee" into "Lee". The first list after an upgrade from 0.2.0 put back
a name or email that staff had corrected.

**Cause.** A sale keeps a name in one piece, and the halves were joined before it saw them. Format 1 kept no record of what files had said.

**Fix.** A row says that it has half a name. That keeps a stored name which begins or ends with it, and is refused beside any other. The mark is left
out of the key's digest, so a file sent again across the upgrade is still a copy. In a sale from format 1, a differing name or email that no file is
known to have given is refused, as a limit already was.

**Cost.** In such a sale that refusal also meets bidders who typed their own names.

**Wrong turn.** At first a firm listed under Last Name alone could not be corrected there, as a second test found. The record of what files
said now keeps the mark, and one part may replace a name that came as one part. That mark did not say which part, so a lone last name replaced a lone first name.
A third test found that a whole name, repeated under Last Name, became one part, and was then shortened. The mark now names its column, and a name that
was given whole never gets it. A name that an earlier build marked has no column, so its correction is refused.

**Tests.** `ReimportApiTest.halfANameNeverReplacesAWholeOne`, `aLoneNameReplacesOnlyOneFromItsOwnColumn` and `EditsDuringImportTest`.
