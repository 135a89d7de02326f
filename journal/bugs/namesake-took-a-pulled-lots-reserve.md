# A catalogue gave one chair another's reserve and seller

**Found by** a separately run test.

**How it showed.** Lots 1 and 2 were both "Chair". The first was pulled, and the catalogue was sent again with its numbers closed up. The pine chair got the Chippendale's reserve and seller. "Ring" to "Pair of earrings" kept a reserve too.

**Cause.** An unchanged title counted as proof unless the file had it twice, and a new title as a correction if it contained the old one's letters.

**Fix.** A row is in doubt if it drops any word that describes its lot. See [What a file leaves unsaid](../other-goods.md#what-is-plainly-the-same).

**Cost.** More corrections need `same_goods`.

**Test.** `OtherGoodsApiTest.aRowThatDropsAWordOfItsLotMayBeOfOtherGoods`, and the case after it.
