# The same file put a lowered reserve back after any edit of the lot

**Found by** a separately run test of imports.

**How it showed.** Import 900, lower it to 500, read the entry and save it with a new description, import the same file: 900.

**Cause.** A row is compared with what staff last sent, and the edit had made that 500.

**Fix.** In format 3 the lot remembers the reserve that such an edit superseded, and a file that repeats it changes nothing. Keeping 900 as
the catalogued reserve was rejected: a later `PUT` of 900 would have been answered 200 and ignored.

**Cost.** A file cannot restore exactly that reserve until it has given another; a `PUT` can.

**Tests.** `CrossingEditsApiTest.aLoweredReserveOutlastsAnEditAndTheSameFile`.

## Again, when the edit itself lowered it

**Found by** a separately run test of the clients. Import 900, `PUT` the lot with 500, import the same file: 900.

**Cause.** Only a reserve that `L/reserve` had lowered was remembered.

**Fix.** A lot remembers the reserve in the last file, as a bidder remembers the last row, and a file that repeats it raises nothing. That also ends the cost above.
Remembering whatever an edit lowered was rejected: a file whose cell had changed to that figure would have been ignored. An owner's first entry, or the step to format 3, turns the rule on, so earlier logs replay as before.

**Cost.** A file that changes no lot is still installed if a reserve's cell is new. A lot that an earlier release imported is covered from its next file.

**Tests.** `aReserveThatAnEditLoweredStaysWhileTheCellSaysTheSame` and `aDryRunIsNotTheLastFile`, in the same class.

**A regression,** found by a separately run test of that fix. A `PUT` that corrected a title and left the reserve out removed it, the same file no longer restored it, and the lot sold under it.
A file now restores a reserve that an edit removed, as it did before: `aReserveThatAnEditLeftOutComesBackWithTheFile`.
That in turn put back one that had been edited and then lowered to nothing, which a third test found: `aReserveThatWasLoweredToNothingStaysAway`.
A fourth found that after such a lowering, and a file with the cell empty, the old figure was still ignored, since a remembered 0 also means that nothing is remembered. An emptied cell now clears
the superseded figure: `aRemovedReserveReturnsWithACellThatWasEmptyLastTime`.

**A last case,** found by a fifth test: if no file ever gave a reserve, an empty cell is no change, and clears nothing. A figure that was typed, lowered to nothing and saved so is then ignored in a file, and the lot can
sell under it. Each patch had left a narrower case, because two remembered figures stand in for a record of what the last file said.

## The root fix, in format 4

A lot now keeps one optional value, the last file's cell, in which an empty cell differs from no cell. A cell that differs applies, and one that does not changes
nothing. `ReserveCells` has the whole rule. The two old figures are still written in format 3, whose logs must replay, and are read once to start the new value.

Writing the rule down showed two more cases. A new cell that equalled the typed entry did nothing if `L/reserve` had lowered the lot meanwhile, because rows are compared
with the entry; such a row now says that it restores the reserve. And the old rule protected only a lowered reserve, so the same file undid one that an edit had raised.

An edit that removes a standing reserve by leaving it out still forgets the cell. Forgetting it at every `PUT` without a reserve was rejected, since that would undo a reserve that was lowered to nothing on purpose.

**Tests.** `ReserveCellsApiTest`, and `CrossingEditsApiTest.aTypedReserveThatWasRemovedReturnsWithANewCell`.
