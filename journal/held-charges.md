# Where a recovery cannot know, the charges wait

**Problem.** A recovery merges the ledgers' history with the accounts system's bookings. A booking has no bids, no terms and no link to another lot, and 0.4.0 filled those gaps with guesses.
A separate review listed where they go wrong:

| The guess | What went wrong | How it was known |
|---|---|---|
| Two voids of one lot are the same void | Each history had sold its own re-offer, and both buyers were charged | A unit test that was expected to fail |
| A lost void was re-offered as `LOT-R` | An unrelated lot of that name was withdrawn, and the true re-offer was charged | Reading |
| A 422 for a close whose sequence was lost means "I have it" | It can also mean another buyer | Reading |
| Terms that give the booked amounts are the close's terms | Two tables can agree at one price and differ at the next | Reading |
| A house's receiver lets shard 0's token count for every shard | One written for 0.3.0 booked a lost shard's webhook after the restore | A script on real processes |
| A receiver keeps what it has confirmed | With its disk emptied, the status said healthy | Run over HTTP |

Earlier fixes had each refined the merge, and each left a narrower case open. The missing facts are on no disk, so there would always be a next one.

## One mechanism

Any disagreement is now a dispute in the shard's log. A sale with an open dispute delivers no charge. Staff see both sides, name the lots to withdraw, and release the rest.
None of this was timed; it adds nothing to a bid's path.

| Question | Options | Choice, and why |
|---|---|---|
| What waits | The lots that are linked to the disputed one, or the whole sale | The sale. The links are what was lost |
| Which disagreements | Only those about a void, or all | All. Only voids can charge two buyers, but somebody was told that they had won in the others too, and one rule is easier to state |
| What the lot shows meanwhile | The ledgers' side until staff decide, or the booking at once | The booking. No receiver can take a second body under an id, so there is nothing to choose, and an adjustment can move the lot afterwards |
| Who decides | The operator, with `--reoffer`, or the house | The house. An operator of many houses does not know which lots are the same goods. The option is gone, and `NamedReoffers` only replays it |
| Two voids that may be a clerk's retry | Let them pass, or hold | Hold. 0.4.0 let them pass so as not to leave a conflict after an ordinary vouch. A release is one form |
| Whether a hold fails `gavel status --check` | | No. It can last until the house's staff are at work, and rolling restarts wait on that check |

A release names the version of the hold that staff read, since the books' side of a refusal usually arrives after the refusal. Decided disputes are kept, or each rerun of a vouch would hold the sale again.

A re-offer's resent copy used to wait for its void through the guessed link. An upgrade in the middle of a resend would have dropped that wait, so the step to format 4 notes the voids that are pending.

Dropping the guess at first opened a hole. The wait that was left, in which all of a sale's charges follow a lost void, applied only to shards that had begun a new epoch. But a vouch that only reads the books
begins none, so there a resend queued the re-offer's charge beside its void, and books that had sold the lot could take it. The tests of such resends had been kept for format 3 alone. A second reading
ran them under format 4, where seven cases failed. The wait now applies in every epoch, and `ResendScenarios` runs under both formats.

## A receiver that may not shut lost shards out

The lost shard's sale is not in the backup, so any sale that is made after the restore may be it.

| Option | Verdict |
|---|---|
| Refuse to finish the restore unless the receiver passes a probe | Every receiver written for 0.3.0 would be left with no restore |
| Hold every new sale after any restore from a file | It punishes receivers that follow the guide |
| Probe during the restore, and note the result in the restored shards | This was the first design. A new sale goes to the emptiest shard, which is often one made after the restore, and that would know nothing |
| Note the restore in the directory, and let each shard probe (chosen) | A shard probes only once it has a new sale. No sale is placed while a recovery is unfinished, so the probe cannot overtake shard 0's mark |

A booked probe can never be refused again, and mending the receiver says nothing of what it booked meanwhile. So only a fresh export with the operator's word ends the doubt.

**What is left.** Such a lot can still be knocked down a second time, because nothing tells the ledgers of the late booking. Its second buyer is not charged. A receiver that ignores tokens altogether is not probed after a vouch; its late booking shows as a 422.

## Lost books

| Option | Verdict |
|---|---|
| The receiver answers with an id and a count | A copy has the same id, and passes the count again as soon as other shards book more |
| Ask for the shard's last booking | A delivery after the loss moves that mark before anyone asks |
| A random id for each start, with the count at which it began (chosen) | The books can say exactly whether they passed through a position. It costs one row for each start, and one call from each shard every 2 s |
| Resend without an operator | The receiver may have been started on the wrong folder, and the newest copy should go back first |

A resend says when it begins and ends. If it cleared the positions at its start, an interrupted one would hide the loss. If it cleared them at its end, it would hide a second loss during it.

A re-offer must not reach books that have lost its void, since they may have sold the lot. At first the owner held such charges once it had noticed the loss. That was too late: a charge that is being retried
while the receiver is down can arrive before the next check. Now the charge carries the position that it presumes, and the receiver refuses it.

Books that 0.4.0 wrote are watched [from the upgrade](bugs/lost-books-unwatched.md).

**What is left.** Any receiver but the bundled one gives no position, so its losses are not noticed. If it is given books of another history, a re-offer can be booked there beside the first sale. The resend's 422 shows it, and the house must credit one buyer.

## A separate attempt to break it

Scripts that were written apart from the fix played these once each, on three real ledgers.

| Play | Result |
|---|---|
| A receiver with no rule for shard 0 stalls over a lost shard's webhook. After a restore the lot is sold again, every ledger is killed, and the webhook is booked | Only the first buyer was charged. The sale's other charge went out after the release |
| Two histories void lot 1 and sell differently named re-offers. One sells lot 2, and the other voids it and sells an unrelated 2-R. A vouch follows, with ledgers killed after it and after the release | Each lot had one buyer, and 2-R kept its own. So it went with the bundled receiver, that of 0.4.0, and one that ignores tokens. Another vouch and a resend raised nothing |
| The books are put back while every ledger is dead, emptied after a resend, and emptied after a restore | The status reported each loss, and a re-offer waited for its void |
| The bundled receiver is replaced by a house's own | **It was sent a check every 2 s, until a resend** |

The last was a wrong guess: that only the bundled receiver is ever asked, since only it gives positions. But the positions are in the log, and outlive the receiver. One that took the
`PUT` for a webhook would clear a true alarm with its 200, or raise a false one with its 422. Now only a 424 means a loss, only an answer with a position clears it, and a ledger stops asking once a call
has succeeded with no position. Reporting the change of receiver as a loss was the other option. That would tell a house to resend every past charge into its new system.

A loss also showed in no metric, so a house that relies on alerts would still have missed it. `gavel_shard_books_lost` now shows it.

## Tests

`DisputesTest` and `ResentDisputesTest` have the rules. `RecoveryIT` has the probe, the 422 and a release on real processes, and `OperationsIT` the emptied receiver. `ReceiverRecoveryTest` puts books back and lets them grow, and `WebhookSinkTest` has the other receivers.
