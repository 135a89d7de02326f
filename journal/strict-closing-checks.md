# What the loosened closing checks had hidden

A review found five checks that had been eased, some after they failed. Each was made strict again.

| Check | What it let through | Now | What that showed |
|---|---|---|---|
| Sick evenings | Every close 1.6 s late, if the sick gateway had any client | 300 ms. A close is excused only while its own sale's bidders are on a living lane whose watermark has not yet been delivered, to at most 1.3 s (`StragglerWaits`) | [Closes waited for dead processes](bugs/closes-waited-for-dead-runs.md) |
| The drills of one sick gateway | 1.6 s for every sickness | 300 ms, plus as long as that sickness holds up the gateway's word. That is nothing for one that is dead, mute, deaf or reached by a relay | They have not been run since |
| `LostLeaseTest` | 500 and 1,350 ms, for 10 | 10 ms after the lane that has the sale's bidder can vouch for the end, or after the tick at which it is given up | Nothing |
| `CutOffs` | A gateway with a way by a relay that it had not dialled, or to only some of the possible owners. Two short cuts in a row | As first written, but for two later corrections | Two seeds failed. The check had counted a learner as a voter, and a relay in another cell that the gateway cannot know of |
| `Commissions` | A list's bids on any re-offers, and any number of rows refused as outdated | All on one offering, which had been made by then. An outdated row needs a lowering, a cut or a strike of that client's bid in the history | Nothing. A first version forgot that a lowered limit cuts a bid, and failed one seed |

The last cannot go back to its first form, because the rules have changed: a list's bids now follow a strike.

## A second pass

Four of those were still looser than they had been.

| Check | What it still let through | Now | What that showed |
|---|---|---|---|
| `LostLeaseTest` | Any close up to 430 or 1,335 ms after the end, early or late | A window of 10 ms, as at first, from when the lane can vouch for the end or the 1.3 s are up | That wait ran on to the owner's next tick, and so took 1,319 ms. It now has an alarm |
| The drills of one sick gateway | Every sale had bidders there, so for most sicknesses nothing was held to 300 ms | Six more sales, one of each style, avoid that gateway. Their every close and hammer has 300 ms, whatever the sickness. The other eight keep the allowance for their sickness | One run of `sick-slow` took both figures, but on a starved machine, where it missed most aims and proved nothing |
| `CutOffs` | A gateway that reached only another cell | Every ledger node counts as a relay, as at first | [No lane tried such a relay](bugs/no-relay-through-other-cells.md) |
| `Commissions` | A row refused as outdated, if any client of its list had a cut, in any offering | That row's own client must have had a bid lowered, dropped or carried over at less, in that offering or an earlier one. A cut alone excuses nothing | Nothing. The seed that had failed passes |

A sale with bidders on a lagging gateway cannot have its old limits back. `LostLeaseTest.soThatCloseCannotComeSooner` repeats the case that once had 10 ms, and adds a timely bid of which the owner can hear nothing for 390 ms after the end.
A system that met the old limit in the one would lose the bid in the other.

## A gateway that had never had a link

Seed 1000001628 then broke `IN_TIME`. A gateway had restarted while its only seed was cut off, so it knew no other address, and no ledger had ever heard it. It refused a timely bid 4.6 s later, and the retry came after the end.
That is [a gateway that looks dead](bugs/gateway-that-looks-dead.md). The check withholds that excuse from one that has lately passed on a bid, and took this one to have done so, by a relay that it could not know of.
A bid now counts as passed on only if the gateway's process had had some link by the end of its 1.3 s. `FinalEndTest.theCheckCountsABidAsPassedOnOnlyIfItsGatewayEverHadALink` has a case on each side.

**A wrong guess** was that the gateway had never listened. Allowing for that left the seed failing.

## An old row from before a re-offer

Once [a cut outdated an old row](bugs/old-row-undid-a-cut.md), `Commissions` allowed for that, and seed 1000002184 still failed. The client's row had been given on the first offering, and the cut came on the re-offer.
The refusal was right, and the check had read only the re-offer's history. It now reads every offering up to that one, and wants the row's own amount first and a cut to less after it.
