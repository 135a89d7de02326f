# After the upgrade, sound files were refused

**Found by** a separately run test of imports.

**How it showed.** A list that added paddles was said to differ from what was set by hand. A published group with staggered ends refused its own file and options.

**Cause.** A list stamps its bidders as staff's writes do, and format 4 kept no base for the defaults it gave. Format 4 also gave each lot of a group its own turn, and joining them would have moved one earlier.

**Fix.** A bidder from an older list takes an approval and an automatic paddle as bases. Members that are apart stay apart where joining would bring a published end forward.

**Tests.** `FilesAfterUpgradeTest`.
