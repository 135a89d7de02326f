# A re-offer was put off twice

**Found by** a separately run test of imports.

**How it showed.** A file that named 2-R put a sale off by a day, and one that named lot 2 by another. The re-offer then ended a day after the rest. If the void lot was the first, the whole sale ended a day late.

**Cause.** Each id had a turn of its own. The first file did not move the void lot's, so the second added both days.

**Fix.** Each move is recorded once, with the latest offering of the goods. A void lot's turn is its own end plus the moves of the offerings after it.
With `--gap`, the re-offer takes its row's turn outright, since staff may have put the whole sale off by hand.

A separately run test then put a sale off by hand, and imported a file that agreed, with no gap. That moved it again.
A row with a time now gives the turn outright too. If the re-offer has left its void lot's turn, a row with another time is refused, and so is one that would take the first close.

Two simpler rules were rejected on paper. If a void lot's turn were its re-offer's end, then moving 1-R to the end of the sale by hand would make the next `--first-close` put every other lot before that time.
If each move were written to every lot of the chain, a file that names two of them would count it twice.

**Cost.** A void lot's row reads its chain.

**Tests.** `TimetableApiTest.aChainOfReoffersHasOneTurnWhicheverOfItsLotsAFileNames` and the three after it.
