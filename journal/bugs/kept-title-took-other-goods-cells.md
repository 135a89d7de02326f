# Keeping a typed title gave a lot other goods' reserve and seller

**Found by** a separately run test.

**How it showed.** Staff mended a typo in the desk's title, and a file then inserted a lot. With `edits=keep`, the desk kept its title and got the lamp's opening, reserve and seller.

**Cause.** A title that was not to apply counted as unchanged, so the row's other cells were weighed one by one.

**Fix.** Only a cell that repeats an earlier file's counts as unchanged. A row in doubt is refused if the typed title would stay.

**Cost.** Keeping a title over a cell that lacks one of its words also needs `same_goods`.

**Test.** `OtherGoodsApiTest.aTypedTitleIsNotKeptOverTheCellsOfOtherGoods`.
