# A lost cell's second vouch waited for a drained node

**Found by** a separately run test, once, and then repeated on real processes.

**How it showed.** A node was drained while the archive's store was down, and its cell was then lost. The vouch was interrupted. Run again, it stopped with "no answer from" that node.

**Cause.** By then the replacements had loaded the archive, whose members include it. `--lost-cell` named only the nodes that the directory lists.

**Fix.** It also names any silent member of the cell's shards that the directory no longer lists.

**Cost.** None.

**Test.** `SurveyTest.aLostCellIncludesADrainedMemberThatOnlyItsArchiveStillNames`.
