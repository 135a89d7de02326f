# Two rare alarms from separate checkers

Two separately written checkers of clients' records each raised one alarm in 14 runs of 0.4.0 under random faults, and kept no record of it.
Three more runs of each raised none. So each checker was read beside the rules, and the case in which they differ was then forced on real processes.

| Alarm | Where the checker and the rules differ | When forced |
|---|---|---|
| A bidder's list of bids differs from the history | The checker counted a room bid as the named paddle's from the hammer, unless the lot was reopened. Gavel counts it [from the sale](bugs/reopen-kept-the-paddle.md), so not if the lot is [withdrawn or voided](bugs/withdrawal-sent-outbid.md) in between. An ordinary run had only two or three such hammers | Seven such voids, with no fault, raised the alarm for five bidders |
| A resume gives the wrong time back | The checker allowed twice the time from the pause's event to the resume's. But a pause reaches back over a gateway's silence, in which its bidders could not bid | With a gateway stopped 1 s before, a pause of 216 ms moved the ends by 1,266 ms |

Gavel does what was intended in both cases, and the rules now mention the second. The checkers were corrected: one takes the paddle back at such a close, and the other
measures a pause from the `paused_at` that clients were shown. The first then passed the forced record, and both passed the six ordinary ones.

**Wrong guess.** A reopening that takes back a paddle was suspected of the first. The checker models that rightly, and the forced record had three.

**Not shown.** With no record, it cannot be proved that these were the original alarms' causes. The second checker gives the same name to a lot that ends while
bids fail at every gateway, which none of the three runs showed.
