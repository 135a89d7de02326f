# A long file gave an edit to a lot of the same title

**Found by** a separately run test of imports.

**How it showed.** A file of 1,200 rows swapped two chairs, and the pine one took the oak's lowered reserve.

**Cause.** A new description meant other goods only if another row of the same step had the title.

**Fix.** In a file of several steps, any title may be shared. The cost is that replacing an edited lot's description in such a file needs `same_goods`.

**Test.** `FilesAndEditsApiTest.anEditDoesNotPassToATwinFarDownALongFile`.
