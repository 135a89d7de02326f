# A maximum that was corrected under the hammer stayed idle

**Found by** a separately run test of the rules, [as a lead](strike-dropped-a-sound-ask.md).

**How it showed.** Ben's maximum of 500 was entered as Ada's, who had her own of 800. The lot was knocked down to her at 100, the paddle was corrected, and the clerk reopened the lot. It stood at 100, and not at 550.

**Cause.** Under a hammer, a correction holds the price down and leaves the wrong bidder's cut in place. A reopening changed only the status.

**Fix.** The correction notes on the lot whether the hammer held anything back, and on the bid whether it kept a cut. Only then does a reopening place the bids again, on a new lot.
The leader's maximum is checked first, and a cut bid is freed as far as its right bidder may bid by then. A strike frees it likewise.
Placing just that maximum again would keep the lot's id, but put the bid in the history twice, so that a strike of one copy left the other.

**Cost.** Such a reopening answers with another lot's id. A rostrum action on the old one gets `closed`, with the new id. The history shows a void and carried bids, as for a strike, and no `reopened`.

**Tests.** Three in `RoomReplayTest`, from `aMaximumThatWasCorrectedUnderTheHammerActsAtAReopening` on, and `CorrectionsPropertyTest`.

## A regression: a barred maximum acted

**Found by** a separately run test of that fix. Ben was declined, or limited to 250, before the reopening, and Ada still paid 550.

**Cause.** The reopening checked only the leader, and bids that had kept a cut.

**Fix.** It also cuts an underbidder's maximum to what they may bid by then, but like any cut not below the price. Ada pays 110, or 260.

**Tests.** `RoomReplayTest.aReopeningChecksTheUnderbiddersMaximumToo`. The model in `CorrectionsPropertyTest` had the same gap.

## Open: the new id may be taken

The same test found that such a reopening gets `lot_exists` if the sale already has a lot with the next id. Nothing changes, and the hammer stays down. No fix was tried.
`RoomReplayTest.aReopeningIsRefusedIfItsNewIdIsTaken` pins it.

**Two more remain,** which a separately run test of that check found. No fix was tried, and `RoomReplayTest` pins both.
If the underbidder is declined and the leader's limit falls to the hammer price, both are cut to it, and the declined bidder's earlier bid wins the tie.
And the underbidder's cut makes no event, so once his limit is lifted, a file's old row places the full amount again.
