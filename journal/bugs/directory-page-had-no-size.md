# A page of the directory could be too large for a link

**Found by** reading, while [counting each house's facts](bars-filled-a-disk.md). It was not shown on real processes.

**How it would show.** A change of a house's accounts system can list 80 KB of bookings to skip. A node that had missed a thousand of those would be sent 80 MB in one message, where a link carries 40 MiB, so its copy could not catch up.

**Cause.** A page ended at 1,000 facts, whatever their size.

**Fix.** It also ends at 4 MiB.

**Test.** `HouseListsTest.aPageForAnotherNodesCopyEndsAtItsBytesToo`.
