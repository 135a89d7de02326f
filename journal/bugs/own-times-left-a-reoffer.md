# Rows with their own times left a re-offer behind

**Found by** a separately run attempt to break [an earlier fix](reoffer-left-behind-at-an-end.md).

**How it showed.** Lot 3 was voided, and its row deleted from the file. New times under Ends At put lots 1 and 2 off by a week, and 3-R kept its end, unannounced.
A wider gap did the same to a re-offer whose new number came before the first row.

**Cause.** Three checks, added one at a time, asked which option had been given, and looked a few lots to either side of a row by the re-offer's own number.

**Fix.** One search, `LeftBehind`, replaces them. Each row notes whether it puts its lot off, by whatever means. If any does, and the sale has re-offers, the import's last step goes through all the sale's lots, about 2,000 in an entry.
It looks for each re-offer in the place of its first offer. The file is refused if one that has no row would end before the turn after the last that it puts off.
A file that leaves ordinary lots behind in the same way, before its first row or after its last, is for a part of the sale, and is not refused for what lies there.

The first version refused only if the neighbouring rows moved. A separately run test left lots behind in 48 of 340 random sales, beside a neighbour that was void too, or had been put off already. So neighbours no longer count.

Moving the re-offer unasked was rejected: with times of their own, the rows do not say how far.

**Cost.** Such a file reads every lot of its sale once. A whole catalogue that puts off a single lot may be asked for a void lot's row too.

**Tests.** In `TimetableApiTest`: `rowsWithTheirOwnTimesLeaveNoReofferBehind`, `aWiderGapDoesNotPassAReofferWhoseNumberComesFirst` and `aReofferIsFoundBehindThousandsOfLots`.
