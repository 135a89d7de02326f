# Lots of one title swapped their reserves and sellers

**Found by** a separately run test of format 7's fixes.

**How it showed.** Two pictures called "Untitled" changed places in a file, as did the first and last of 400 rings. Their reserves and consignors stayed with the numbers.

**Cause.** Goods were told apart only by title and description, and a move was seen only within a step of 200 rows.

**Fix.** `Traits` adds each attribute and item of metadata. A row that replaces one of these, or the description, is refused if its title is shared within its step and the file has other steps. Refusing every such row would have refused any long file that corrects a description.

**Cost.** A long file that rewrites the description of such a lot needs `same_goods`, or a column for all that the lot has. A swap is still missed if the two rows lie in different steps, and neither has a namesake in its own.

**Tests.** `OtherGoodsApiTest.orByTheirAttributesAndStockNumbers`, `OtherGoodsApiTest.goodsOfOneTitleDoNotChangePlacesUnseenInALongFile`. `OtherGoodsApiTest.theOnlyTwoLotsOfATitleStillChangePlacesUnseenIfTheyAreFarApart` shows what is left.
