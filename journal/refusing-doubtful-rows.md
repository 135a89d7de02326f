# Imports refuse where they used to guess

**Problem.** Each fix of 0.6.0's imports refined a guess at what staff meant, and a separately run test then found its next wrong answer. Six pinned cases were left.
A test of the pages, used as an office would, found five more faults. A refused row is seen, but a revived bid buys a lot, so format 6 takes guesses out and adds none.
One switch, `refusesDoubtfulRows`, covers all of this. Nothing here was timed.

| Fault | Rule from format 6 | Cost to staff | Test |
|---|---|---|---|
| [An old row undid a cut](bugs/old-row-undid-a-cut.md) | While the client stands below an amount that was cut, a higher row is doubtful, as after a lowering | `edits=replace`, or entry by hand | `FilesAndEditsApiTest.aCutIsFinalAndPutsANewAmountInDoubt` |
| [A short file's new lot closed out of turn](bugs/short-file-new-lot-out-of-turn.md) | No exception for a part that closes first | Such a lot needs a time | `TimetableApiTest.aNewLotDoesNotFollowAMovedOneThatHadItsOwnTime` |
| Lot 5 and ten new ones, with a gap, closed among lots 6 to 15 | A gap takes no lot to or past a later one that the file leaves out | The later lots need rows | `aGapTakesNoLotPastALaterOneThatTheFileLeavesOut` |
| A file with one known row forgot the sale's gap | The sale keeps the last gap that was given | None | `aFileWithNoGapOfItsOwnKeepsTheSales` |
| "Keep the edit" gave a rug's reserve to the lamp that took its number | `edits=keep` does not settle an edit of goods that may have left | A new title over an edit needs `same_goods` | `FilesAndEditsApiTest.norIsItKeptForThem` |
| An old list gave an erased name to another sale | Each shard keeps the date of an erasure with the house's word on the bidder | A returning client's name is entered by hand | `norDoesItGiveThatNameToAnotherSale` |
| `TBC` made a bidder a seller | The reader refuses the usual words for "not yet known" | An apostrophe keeps a real code | `BidderListTest` |

## Options

**Cuts.** Doubting every row after any cut is a line shorter. But once the client has bid as much again, a higher row is above all that they bid before, so it cannot be old.

**A gap that reaches later lots.** Moving the later lots would guess that the file's sender meant to, and would move lots that no row names.
Refusing whenever a left-out lot closes earlier would refuse two uses that the manual allows: putting one part off past another, and two parts that run side by side.
So a lot counts only if it closed after the file's first turn and after the row before it, and no longer would. Two tests of other things relied on the fault, and gained rows.

**The sale's gap** is used only where the file's rows show none. Preferring it would give one part's gap to another. A sale from before the upgrade has none until a file gives one.

**Kept edits.** Moving the edit to the goods' new row would be the inference that this entry ends. My first rule refused `keep` for any row that might be of other goods.
`MovedGoodsPropertyTest` then refused a corrected condition on one of three chairs, in a file that moved nothing. So a row with the same title still passes, if the whole file is seen to move its goods nowhere.

**Erasures.** The gateway could ask the directory at each import, which would cover erasures from before the upgrade. Every import would then wait for the directory, and a retry after an erasure would no longer match its key.
A shard that already copied an erasure under 0.6.0 has no date for it, so that one must be made again.

**Closing times in a dry run.** Listing each new lot among `changes` would print 50,000 lines, and change what programs count. The preview shows the first and last five.

**Images.** Refusing a file name would refuse most exports of other platforms, and a house's own pages may use it. The preview names the first, and counts the rest.

**Not done.** A dry run of clients' bids still judges each row alone, since foreseeing their effects would take a transaction that can be undone. The page now says so.
