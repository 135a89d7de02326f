# A restore and a vouch are one recovery

**Problem.** Both go on from a history that may be short. A restore paused sales and read the books, but dropped what it could not
place. A vouch did neither. Each had its own ways to sell a lot twice or to repeat a number.

Now both start an epoch, pause the sales, and take the bookings before anything else can close.

## How a shard knows

The hold must be in place before the first command, whichever replica becomes the owner and however often that changes. The operator's
word is in memory only. The token is the one thing that reaches every replica with every entry, so a vouch sets its bit 31.

| Option | Verdict |
|---|---|
| Hold at every new epoch | A shard that is founded in the directory's epoch, or lifted to it, has lost nothing, and nobody would come with the books |
| The first owner logs a command | It may die first, and its successor knows of no vouch |
| A bit of the token (chosen) | No earlier release gave out such a token, so it can also step a shard in an old format to format 3. The command refuses while an older ledger answers |

While held, a shard refuses all of staff's commands and all reads of lots with an unrecorded 503, and the directory places no new sale, which might be a lost one.
The command may die at any point: the shard stays held, the status says so, and running it again is harmless.

## Every vouch, not only a majority's

With a minority lost and the rest current, nothing is lost. But a vouch is needed precisely because the rest cannot prove that they are current, and
a disk that was put back from a copy looks the same. So the books are always read, and staff always resume. An operator who has no books
can give an empty file with `--incomplete-bookings`, and then has what a vouch gave before.

The ledgers cannot fetch the books themselves: a house's own receiver has only the webhook. The bundled one also
[confirms that they are whole](bugs/late-booking-after-recovery.md), and raises its fence, before the hold ends. Any other is sent a mark, which the export must have. So whole books show every epoch in which anything could be sold, and
the next recovery starts above them. A recovery that old books have led into a used epoch [stays held](bugs/old-books-confirmed-twice.md).

## What the books decide

An adjustment that was booked ahead of its settlement closes the lot at its own figures, and that settlement is never sent. The books also overrule a close or adjustment that a surviving disk holds
but never delivered. A later change of buyer keeps the booked amounts, unless that buyer has a surviving bid with lower charges.

## What cannot come back

After a restore or a lost majority, some facts are on no disk that the cluster has.

| Lost | Why no rule can help |
|---|---|
| Receipts | Only the bidder has one. It is not signed, and it does not show a rival's maximum, so neither its truth nor the price could be rebuilt |
| A close that was not yet booked | The history in which it happened and one in which it did not leave the same disks and the same books. The lot is open again. Nobody is charged twice, since the id is fixed and the first was never booked |
| A settlement whose adjustment was booked first | Its figures are gone, and the adjustment replaces them. Invented ones could conflict for good |

`LostHistoryTest.aRecoveryBringsBackAReceiptOfTheLostHistory` shows the first, and is expected to fail.

Telling winners only once the receiver has booked the close would shrink the second to nothing, but would stop a sale whenever the accounts system is down.
