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

## Three more, and the end of the series

Separately run tests found three more faults in that reopening.

- It got `lot_exists` if the sale already had a lot with the next id.
- If the underbidder was declined and the leader's limit fell to the hammer price, both were cut to it, and the declined bidder's earlier bid won the tie.
- The underbidder's cut was not recorded, so once his limit was lifted, a file's old row placed the full amount again.

**Cause.** A reopening was a third mode of `CarryOver`, with its own copy of the checks on bidders. Each fix had added one more of the checks that a strike already made.

**Fix.** From format 6 such a reopening is a strike of nothing, so `Bidding.carry` checks, cuts and records. It takes the first free id. The third mode stays only to replay older entries.

**Cost.** A bidder who may no longer bid is dropped, where they were cut to the price. Ada then pays 100, and not 110, as after any strike.

**Tests.** `RoomReplayTest.aDeclinedUnderbidderWinsNoTieAtAReopening`, `aReopeningRecordsItsCutSoThatAnOldRowCannotUndoIt` and `aReopeningTakesTheFirstFreeId`. The model in `CorrectionsPropertyTest` lost its third mode too.
