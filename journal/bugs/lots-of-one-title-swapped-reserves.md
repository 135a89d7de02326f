# Lots of one title swapped their reserves and sellers

**Found by** a separately run test of format 7's fixes.

**How it showed.** Two pictures called "Untitled" changed places in a file, as did the first and last of 400 rings. Their reserves and consignors stayed with the numbers.

**Cause.** Goods were told apart only by title and description, and a move was seen only within a step of 200 rows.

**Fix.** `Traits` adds each attribute and item of metadata. A row that replaces one of these, or the description, is refused if its title is shared and the file has other steps. Refusing every such row would have refused any long file that corrects a description.
The first fix looked for a namesake only within the row's step, so it missed the only two lots of a title if they lay 200 rows apart. The reader of the file sees every row, so it now lists the shared titles, and each step carries those of its own rows.

**Cost.** A long file that rewrites the description of such a lot needs `same_goods`, or a column for all that the lot has.

**Tests.** `OtherGoodsApiTest.orByTheirAttributesAndStockNumbers`, `OtherGoodsApiTest.goodsOfOneTitleDoNotChangePlacesUnseenInALongFile`. `OtherGoodsApiTest.norDoTheOnlyTwoOfATitleThatAreFarApart`.
