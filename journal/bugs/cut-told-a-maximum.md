# A cut to the default limit told a viewer the maximum

**Found by** a separate review of [an earlier fix](viewers-read-maximums.md).

**How it showed.** Ada leaves 900, staff lower the default limit to 500, and Ben bids. A viewer read `maximum_cut` with the code `over_limit`. The amount was withheld, but the limit is one of the public terms.
Her list of bids showed the cut even before Ben's bid, and so did the code of a maximum that was cut as it was carried to a re-offer.

**Cause.** The secret was that the event existed at all.

**What does not work.** These were thought through first, and the bug was left open because of them:

| Way | Why it fails |
|---|---|
| Withhold the default limit | A viewer can register as a bidder, and is then told it as their own |
| Leave the cut out of a viewer's history and feed | The gap in the sequence shows it |
| Show it as some other event | It shares its millisecond with the bid that caused it |
| Record it only once it has no secret left | Clerks and webhooks would hear of it too late to tell the bidder |
| Number a viewer's history apart | Feeds' positions and `carried_from` would need it too, and every number would change once the lot was sold |

**Fix.** All of those hide an event. It is easier to have one either way. A maximum that the default limit could have cut gets `maximum_checked` if it stands, and a viewer is shown a cut to a limit as that too.
Three things can take a leader over the default limit: it is lowered, their own limit is removed, or an adjustment charges them. The sale and the bidder count those, and a lot keeps the sum as of its last check.
So there is one event for each such change, and its place depends on nothing secret.

Keeping the limit itself on the lot would have been simpler, but misses a limit that is raised and then lowered to what it was.

A separately run attempt to break this found that a lowered reserve checked only a maximum that covered it, so the event told that much. One that stays unmet now gives the event either way, and the next bid gives it again.

**Cost.** A new type of event, in format 5. In a sale with a default limit, an accepted bid looks up its lot's leader twice more, and a lot that was led before the upgrade gets one such event.
A cut that an earlier release recorded has no counterpart, so it can still be told for what it is.

**Test.** `CutMaximumTest` plays each cause twice, with a maximum over the limit and one under it, and requires that all a viewer reads is the same. That caught the first attempt, whose links between events differed.
