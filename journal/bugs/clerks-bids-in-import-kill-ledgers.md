# Clerks' bids during an import ran the ledgers out of memory

**Found by** a separately run attempt to break [the bounds on work](../bounded-work.md).

**How it showed.** A sale had 20 closing groups of 100 lots with the longest texts. While a file was being moved into place, clerks entered one client's bid on each group at once. Two ledgers died.

**Cause.** Two fixes crossed. One let a clerk's bid pass an import, by installing its group's rows first, as an online bid does. The other weighed only online bids by the size of those rows.

**Fix.** Every command is weighed by its sale's import, so a later command that may pass one is covered too.

**Cost.** The owner parses each command that is not a bid once more.

**Tests.** `WorkTest.duringAnImportOfLongLotsAFewClerksCommandsFillAnEntry`.
