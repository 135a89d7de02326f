# Recoveries that can still sell a lot again

Each of these was looked at for a fix. In most, two histories give the recovered cluster exactly the same inputs and need different answers, so no rule can be right in both. What is left is to wait or to ask, and the table says what that would cost.
These are arguments, and no change was built and then undone. Scripts are in `testing/known-issues`.

| What happens | Why no rule mends it | Shown by |
|---|---|---|
| After `--incomplete-bookings`, a lot that the books lack is sold again | The ledgers and the books are both gone, so "sold after the backup" and "never sold" leave the same bytes. The default refuses, and the option is the operator's word. With an archive, no settled lot depends on the books | `incomplete_bookings_sell_again` |
| A vouch's archive lacks its newest objects, and the receiver is not the bundled one | The rest is a whole archive of an earlier moment, and the webhook has no way to ask. A restore [now asks the operator](bugs/restore-trusted-an-unchecked-archive.md) | `ArchiveRollbackTest.withAnotherReceiverAVouchStillTrustsALaggingArchive` |
| Another receiver loses bookings, or is given books of another history, in which a re-offer is then booked beside a first sale | It answers the same 200 in either case. Sending everything again at intervals would mend a loss without a word, for ever and at a cost that grows with the books, and would come too late for the re-offer. A position in its answers would do, but no existing receiver gives one | `own_receiver_changes_unnoticed` |
| A receiver that ignores shard 0's token books a lost shard's late webhook | The request is already there, under a shard's number that the backup does not have. [Marks for guessed numbers](bugs/late-booking-after-recovery.md) bound nothing. A probe holds the charges of new sales, so nobody is charged twice | `late_webhook_of_a_lost_shard` |
| While a house is held, another takes the id of its lost sale | The id is only in an export that has yet to be given. Refusing every new sale meanwhile would let one house's receiver stop all the others, which is what holding a single house is for. The second export reports those bookings | `held_houses_sale_is_taken` |
| An announced close is replaced by the booked one | Two histories have each told someone a result, and one must give way. With an archive this takes a close that it had not reached. Announcing only archived closes would stop every hammer while the store is down | `OverruledTailTest` |
