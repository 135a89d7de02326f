# Recoveries that can still sell a lot again

Each of these was looked at for a fix. In most, two histories give the recovered cluster exactly the same inputs and need different answers, so no rule can be right in both. What is left is to wait or to ask, and the table says what that would cost.
No change was built and then undone, and the proofs are [below](#which-of-these-are-proven). Scripts are in `testing/known-issues`.

| What happens | Why no rule mends it | Shown by |
|---|---|---|
| After `--incomplete-bookings`, a lot that the books lack is sold again | The ledgers and the books are both gone, so "sold after the backup" and "never sold" leave the same bytes. The default refuses, and the option is the operator's word. With an archive, no settled lot depends on the books | `incomplete_bookings_sell_again` |
| Another receiver loses bookings, or is given books of another history, in which a re-offer is then booked beside a first sale | It answers the same 200 in either case. Sending everything again at intervals would mend a loss without a word, for ever and at a cost that grows with the books, and would come too late for the re-offer. A position in its answers would do, but no existing receiver gives one | `own_receiver_changes_unnoticed` |
| A receiver that ignores shard 0's token books a lost shard's late webhook | The request is already there, under a shard's number that the backup does not have. [Marks for guessed numbers](bugs/late-booking-after-recovery.md) bound nothing. A probe holds the charges of new sales, so nobody is charged twice | `late_webhook_of_a_lost_shard` |
| An announced close is replaced by the booked one | Two histories have each told someone a result, and one must give way. With an archive this takes a close that it had not reached. Announcing only archived closes would stop every hammer while the store is down | `OverruledTailTest` |

## Which of these are proven

A recovery is a function of what it can read: the surviving disks, the archive, the exports and the receivers' answers. Each proof gives two runs in which all of those are equal.

**Incomplete bookings: no fix.** Take a backup with lot 1 open. In run A, lot 1 is then sold and charged for; in run B nothing happens. Both lose the ledgers and the books. The inputs are the same backup and the same empty export, so lot 1 gets one state in both.
If it can ever be sold, A sells it twice. If not, B can never sell any lot that was open. What remains is to ask people, and Gavel asks twice: the operator for the option, and staff to resume the sale.

**A lost shard's late webhook: no fix by the sender.** Let the receiver keep a token only for each shard's own number. A recovery that ends has sent finitely many marks, so some number n has had none.
In run A the lost cluster grew to shard n after the backup, and its first call is still on its way; in run B it did not. Nothing that the recovery reads differs, and the receiver's rule books that call.
Marks for every number that a cluster could reach would close it, at up to a million rows in the books for each restore.

**A held house's sale id: no fix that keeps houses apart, so new sales now wait.** North's receiver is down. In run A it has booked a sale `x` that the backup lacks; in run B it has not. South asks for `x`, and gets one answer in both.
Since `x` may be any id, being right in A means refusing every new sale until North's receiver is back. Recording each new sale in the cluster's books first would tell the runs apart, but would make every house's sales wait for that receiver, and show them to it.
Through 0.6.0 I took that cost for a proof, and let South have the id. But only new sales wait, only after a recovery that may have lost some, and `--incomplete-house-bookings` ends the wait. So they now get `recovering` while any house is held, and running sales go on.

**A replaced close: no fix that keeps hammers falling.** A close that was announced and then lost with every disk that had it leaves no trace, so the lot closes again. That is prevented only if no close is announced until something outside the ledgers has it, and then an outage of that thing stops every sale.

**Another receiver's lost books: no fix short of sending everything again.** By the documented rules, an answer depends only on the tokens and on the booking with the request's own id.
In run A the books lose booking X, as they do if a copy from just before X is put back and later charges are booked on top. In run B they lose nothing. Every request that is not for X gets one answer in both.
X may be any booking, and the copy may be put back at any time, so a sender that misses no loss must go on asking about every booking. That is `gavel resend`, for ever.

A watch for some losses is possible. By the same rules, a known id gets 2xx under any token and an unknown one gets 412 under a stale token, so a repeat with token 0 is a question that books nothing.
That was tried by hand on the scripts' receiver, after a mark to restore its token:

| The books | The answer for the last confirmed charge |
|---|---|
| Whole | 200 |
| Put back from a copy, or emptied | 412 |
| Emptied, and then sent a new charge before the next question | 200, so the loss is missed |

So each charge could replace the one that is asked about only after that one had been asked about again, and the choice would have to be logged. It would also send stale tokens, for ever, to receivers that may raise alarms on them or check them first. It was not built.
