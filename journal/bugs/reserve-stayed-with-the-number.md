# A lowered reserve passed to other goods

**Found by** a separately run test of imports.

**How it showed.** A file renumbered a sale. A desk reserved at 500 took the number of a vase whose 500 had been lowered to 120, and sold for 120.

**Cause.** The desk's cell equalled the last one under that number, so it was taken for an echo.

**Fix.** In a row that changes the title, an echo that would keep an edit is in doubt, unless staff say that the goods are the same.

**First attempt.** That also refused a file which had moved the vase along with its 120, and so lost nothing. Now the cell applies if a row of the same step has the old title
and the edited value. Titles have no index, so goods that move further than a step are still asked about.

**Cost.** Correcting the title of a lot that has been edited takes `same_goods` or `edits=keep`.

**Tests.** `FilesAndEditsApiTest.anEditDoesNotPassToOtherGoodsThatTakeTheNumber`.
