# A lowered reserve passed to other goods

**Found by** a separately run test of imports.

**How it showed.** A file renumbered a sale. A desk reserved at 500 took the number of a vase whose 500 had been lowered to 120, and sold for 120.

**Cause.** The desk's cell equalled the last one under that number, so it was taken for an echo.

**Fix.** In a row that changes the title, an echo that would keep an edit is in doubt, unless staff say that the goods are the same.

**Cost.** Correcting the title of a lot that has been edited takes `same_goods` or `edits=keep`.

**Tests.** `FilesAndEditsApiTest.anEditDoesNotPassToOtherGoodsThatTakeTheNumber`.
