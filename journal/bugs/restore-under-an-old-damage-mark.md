# A restore could be set aside for the damage of the data before it

**Found by** a separately run test of the operator's tools, by reading.

**Cause.** A node that finds damage leaves a mark, and sets its folder aside at the next start. If an operator deleted `log/` and `state/` and restored into that folder, the mark stayed, and applied to the restored data.

**Fix.** A restore removes the mark, once it has seen that the folder holds no data.

**Test.** `RestoredFolderTest`.
