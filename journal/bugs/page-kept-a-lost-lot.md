# A page kept a lot that a recovery had lost

**Found by** a separately run test, in Chromium, through a real vouch.

**How it showed.** A minute after the recovery, a page still counted down on the lost re-offer, with "You are leading" and "The saleroom is not answering". My bids showed an error, or an invoice that no longer stood.

**Cause.** The board called a bid lost only when it had a state of the lot from a later epoch. A lost lot never gets one, and nor does a closed lot that nobody watches.

**Fix.** A recovery outdates every entry, so the page reads each again when it needs it. A lot that it had before asking, and that gets `no_such_lot`, leaves the board, and leads back to the lot that it offered again.
Only drafts can delete or renumber a lot, so nothing else gives that answer. Before the bidder's list is taken, the page reads each outdated lot that has left the list.

| Other way | Why not |
|---|---|
| Drop the lot at its watch's 404 | A watch may have been sent before the lot was made, and closed lots have none |
| Call every bid on a lost lot lost | The first draft did. A bid that was only carried there still stands on the earlier lot |

The same test suspected that a lost version of the conditions could be used again while a dialog showed the old text. The page would then have accepted a text that nobody had read. It now reads the text again at the press.

**Cost.** One read for each lot that leaves the list, and one for each acceptance. A program's own `Stream` still only calls a lost lot stale.

**Tests.** `clients/web/e2e/recoveries.js`, which gives the page a recovery's answers.
