# A renumbered catalogue left photographs and reserves on other goods

**Found by** two separately run tests.

**How it showed.** A new first lot showed the vase's photograph, and a reserve of £900 passed to a £50 rug. Calls stayed behind too.

**Cause.** Fields with no column were skipped before the row was asked whether it brought other goods.

**Fix.** Such a row is refused. See [other goods](../other-goods.md).

**Cost.** Some corrected titles need `same_goods`.

**Tests.** `OtherGoodsApiTest.nothingPassesToGoodsThatTakeTheNumber`, `OtherGoodsApiTest.norDoesACallOrAPlaceInTheRunningOrder`, `e2e/other-goods.js`.
