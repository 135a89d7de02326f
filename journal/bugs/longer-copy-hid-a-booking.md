# An old copy of the books hid what a rebuilt receiver had booked

**Found by** reading, in a separately run test of the recoveries, and then shown on real processes.

**How it showed.** The bundled receiver had booked lots 1 and 2 when it was started again on an empty folder. It then booked lot 3. A restore was given the old books, the receiver confirmed them, and lot 3 was sold again.

**Cause.** A recovery said only how many bookings it had read, and the receiver looked for any beyond that number. That assumes that the copy is how its own books begin.

**Fix.** The recovery also sends a digest of them. If the receiver's first so many give another, it counts every booking of an earlier owner as unread. The shard stays held, and the status says why.
Comparing only the last booking would be cheaper, but two histories can agree there.

**Cost.** The command and the receiver each read the books once more. A receiver that was put back to an earlier copy than the one given is refused too, though it has nothing new: start it on the longer copy,
or give its own folder with `--incomplete-bookings` and resend. An empty one is confirmed, as before.

**Tests.** `ReceiverRecoveryTest.aCopyOfOtherBooksIsNotConfirmedHoweverLongItIs` and `RecoveryIT.aRestoreFromACopyOfOtherBooksIsHeld`.
