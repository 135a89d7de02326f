# A row landed on the lot that had taken its number

**Found by** a separately run test of imports.

**How it showed.** Staff swapped a draft's lots 1 and 2. The spreadsheet, still in the old order, gained a reserve for the vase. The rug got it, and the vase sold for its opening.

**Cause.** What files had said was kept by number. After the swap the rug's title looked like an edit of the vase's, and was kept, while the one new cell applied. The check for a renumbered lot ran only while its number was free.

**Fix.** `MovedGoods` moves the cells with the goods, and leaves their likeness under the old number. `RowGoods` compares a row with the lot that has its number and with those that left it.
The first of title, description and images in which they differ decides. A row for goods that left is refused, even after a newer file has caught up. If nothing tells, a row that changes the lot needs `same_goods`.

Moving the cells opened a hole of its own, seen on paper: a file's new lot 9 would have replaced goods that staff had moved there, since their title no longer looked typed. So the first row for a moved lot must have its title.
Goods also get a serial number when they first move. Without it, a lot that returns to its number could not be told from an identical one that was swapped in.

**Cost.** A renumbering, deletion or re-offer writes one or two more small records. A number remembers only the last eight or so goods that left it.

**Tests.** `MovedGoodsPropertyTest`, and `FilesAndEditsApiTest.aRowDoesNotLandOnTheLotThatTookItsNumber` with the three after it.
The property test also showed that an old row was listed a second time if two lots had left its number in turn. The same record mends that.
