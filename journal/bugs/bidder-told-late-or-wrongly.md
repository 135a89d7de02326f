# A bidder was told late, wrongly or not at all

**Found by.** A separately run test of the pages, on a phone's screen.

| How it showed | Cause | Fix |
|---|---|---|
| "Outbid" waited 6 s behind a receipt, or for good behind an old refusal | A phone shows one notice, and answers came first | A loss on an open lot comes first |
| A loser was not told that a second offering had put him ahead | Leading was never news | It is, if a re-offer brings it about |
| "You won" stood beside "Your bid no longer stands" | Each offering was reported alone | A dropped bid is not news once the goods are won, or bid on again after a cancelled sale |
| "Outbid" at £160 stood beside "Your maximum of £400 is saved" | Nothing tells of a lowered maximum | The device keeps each amount, and tells of a fall |
| A starred lot that ended with another got no reminder | Only the sale's current lot was considered | Each starred lot is, in its last five minutes |
| A search just after the token's expiry failed for good | The public read bore the dead token | A read that gets 401 ends the sign-in, and is made again without it |
| The front page judged "Bidding opens" by the device's clock | | It uses the gateway's |
| The room display showed no pause between lots | The stream tells of one only on an open lot | It asks every 2 s meanwhile |

The first fix for the second offering looked at the old lot when the lead appeared. Its test failed one run in two, since the stream can tell of the lead before the old lot is read again.

Comparing the board's amounts would have reported falls that never were: a raise changes no version, so an older list can overwrite a newer receipt. Only a list that was asked for after the receipt counts.

**Cost.** A page with stars in a timed sale makes one more read, if it has not listed those lots. A device that never saw the higher maximum is not told that it was lowered.

**Tests.** `e2e/notices.js` and `test/standings.test.js`. The front page's clock has none.
