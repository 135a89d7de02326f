# An outdated save brought back a renumbered lot, and its version went back

**Found by** separately run tests of the auction rules and of the stream.

**How it showed.** One admin renumbered a draft's lot 1 as 7. Another's save of lot 1, with an older `based_on`, got 201, and the vase was booked to two buyers. After a swap of numbers, a stream that joined with the old versions was told `same` of other goods.

**Cause.** The record that a removed lot leaves kept its history, but nothing read its revision or its version. A missing lot counted as unedited.

**Fix.** From format 5 that record is stamped with the write that removed it, saves and imports consult it, and a lot that takes the id goes on from its version.

**Tests.** `UnseenChangesTest`.
