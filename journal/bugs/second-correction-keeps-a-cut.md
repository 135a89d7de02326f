# A second correction kept the wrong bidder's cut

**Found by** a separately run test of paddle corrections.

**How it showed.** A maximum of 900 was entered under the wrong paddle, and cut to that bidder's limit of 200. A rival bid 300. If staff first struck or corrected another bid, and then this one, the right bidder got only 200 and the rival bought the lot.

**Cause.** A replay wrote the cut amount into the carried bid, so the next replay had no original to go back to. So did a strike that made a cut of its own.

**Fix.** A carried bid keeps its uncut amount, which no route shows. A correction restores that, and checks the right bidder's limit against it.
Following `carried_from` back through the earlier lots would need no field, but would have to find each lot's lowerings again.

**A lowering did the same.** A lowering of the wrong bidder's own later raise also bound the corrected bid, so the right bidder bid too little.
A first fix was built and undone. It freed the bids before an online raise, which is surely its bidder's own. A separately run test moved such a bid to another paddle and back, and the client bought above the maximum that he had had lowered.

Gavel cannot know which of the two asked for the lowering, and a raise that staff entered may have the wrong paddle too.
So it refuses to part a maximum from the raise with which it was lowered, and tells staff to strike it and enter the right one. The two may be corrected together. A carried bid remembers that it was lowered so.

**Cost.** A few bytes in a carried bid that was cut. A cut that 0.5.0 carried over has no original, and a lowering that it carried over is not noticed.
A maximum that is entered again loses its place in a tie. Correcting a maximum reads the later bids in one entry, and is refused in the same way if there are over 25,000.

**Tests.** Those in `RoomReplayTest`, from `aLaterCorrectionStillFreesABidOfTheWrongBiddersCut` to `aMaximumAndItsLoweredRaiseMayBeCorrectedTogether`.
`CorrectionsPropertyTest` missed it because its model had no limits, and no maximum that staff could correct. It has both now, fails without the fix, and compares every carried amount.
Long runs showed two faults in the model itself, each once in over 2,000 sales: it could raise a hand above what it had bid, and under a hammer gave a tie to the earlier bid.

## Again, when the raise was the slip

**Found by** a separately run test of that refusal. Ben's 1,000 was entered as a raise of Ada's own 900, lowered to 300, and corrected. Her 900 stayed at 300, and lost to 400.

**Cause.** The check read no further back than the corrected bid, and refused only if the earlier of the two moved.

**Fix.** It reads on to the bid that led before, and refuses whichever of the two moves alone. Staff are told to strike both and enter each bidder's maximum, since a strike of the raise alone leaves the lowering.

**Cost.** If that raise has been struck, a correction of the bidder's next raise can be refused too.

**Tests.** `RoomReplayTest.norIsTheRaisePartedFromThatMaximum` and `aRaiseThatWasLoweredAloneMayBeCorrected`.

## One refusal in place of the guesses

Two faults remained. A strike of the raise alone left the earlier maximum lowered, so its bidder lost. And one correction of two bids, on either side of a lowering, was refused, because the check counted bids that came after the lowering.

**Rule, from format 6.** A strike or a correction that names a lowered maximum must strike all of that bidder's lowered maximums. The refusal lists them, and the strike dialog offers a bidder's maximums as one choice.

| Where to learn which they are | Verdict |
|---|---|
| A flag on the bidder's own bid, with "strike all their maximums" | The first design. A flag cannot tell whether all were named. Counting them would add a read to every bid that changes lot |
| Walk the lot at each strike, as before | A strike that cannot finish the walk would have no remedy, and the remedy for a correction is a strike |
| Stop the walk at the bid that took the lead | Wrong: a lowering also binds the uncut amount of the bidder's earlier maximum that was cut |
| Walk once, at the lowering, and keep the sequences on the lot | Chosen. Bids pay nothing, and a lot with no lowering is never walked |

**Cost.** A maximum that was lowered alone can no longer be given to another paddle. That was a guess too: the wrong bidder may have asked to lower a maximum that they never left. Entering it afresh loses its place in a tie.

**What remains.** The list misses lowerings from before format 6, and maximums that were over 25,000 moves back when they were lowered. Those lots, and all of a sale from before format 6, keep the older check as well, with its two faults.

**Tests.** `RoomReplayTest`, from `aBiddersLoweredMaximumsCanOnlyBeStruckTogether` to `aLoweringAfterTheUpgradeBindsBidsFromBeforeIt`, `twoPaddlesOnEitherSideOfALoweringAreCorrectedTogether`, and `LongStrikeTest.aMaximumIsCorrectedHoweverFarBackItIs`. `Twin` and the checker's judge of slips know the rule.
