# Correcting an underbidder's paddle put a sold lot up again

**Found by** a separately run test of the auction rules, on real processes. A trial of the console met it too.

**How it showed.** A lot whose buyer was named at the hammer reopened, and an internet bidder bought it. Another, knocked down at 200, was sold at 120.

**Cause.** A correction went through the same replay as a strike, and the hammer was kept only if that happened to end alike. It did not if the leading bid had no paddle, if the correction made a bidder follow their own bid, or if an underbidder had since used up their limit.

**Fix.** From format 5, a re-offer that only corrects paddles has its own step, `Bidding.repeat`. It checks no other bid again, and takes the price at least as far as the bid first took it.
Under a hammer the price goes no higher either, and the name that was given with the hammer is kept, still provisionally. A strike that began in format 4 ends under its rules.

| Other way | Why not |
|---|---|
| Mend each of the three conditions | The outcome would still rest on a replay ending alike, and a lowered reserve is a fourth way in which it does not |
| Copy every bid's old result | Before the hammer, a maximum that was cut for the wrong bidder must act in full for the right one |
| Rename the bid on the old lot | Its history and its receipts may not change |

**Cost.** A bidder who turns out to have followed their own bid pays that price. Staff can strike the bid if that is wrong.

**Tests.** `RoomReplayTest`, in one entry and in steps of one bid.
