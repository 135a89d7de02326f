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
