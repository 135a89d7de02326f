# A waiting bid is abandoned, not resent or forgotten

**Problem.** The page kept an unanswered bid on the device and sent it at the next visit. In Chromium, a bid that had failed on an expired token was placed
at the next sign-in, unasked. After a reload in an outage the page showed a read's error, "this attempt was not recorded", and nothing of the bid that it
still held. Sending is the only way to ask about a key, so the page could not learn a bid's fate without placing it.

| Option | Fault |
|---|---|
| Forget the bid | An earlier copy may have won, and the bidder is never told |
| Ask the bidder whether to send it | "No" is still forgetting it |
| Look the key up with a query | "Not there" is true only for the moment. A frozen gateway may hold a copy, and pass it on when it wakes |
| Give each bid a deadline | It rests on the device knowing the time during an outage, and still needs a look-up |
| **Send it with `abandon`** | |

Only the last was built. The ledger already records refusals under their key so that a late copy cannot succeed, and `abandon` asks for such a refusal:
a known key gets its answer, and an unknown one gets `abandoned`. Either is final. It is a field of the bid, not a route, so the outbox has one loop, and
decides the flag afresh for each attempt and copy. A ledger that does not know the field refuses the bid as invalid, where on the command it would have
ignored it and placed the bid.

**When.** At a reload, an expired token, Stop, a change to the charges, or 60 s after the tap. The minute is a guess: far longer than a failover, and short
enough that the bidder is probably still looking. It is measured on the wall clock, because a page's stopwatch can stop while the device sleeps.

**Costs.** After a longer outage the bidder must bid again; the page says so until that is dismissed. On a page served without TLS, opening a second tab abandons a
bid that the first still waits on, and both say so (bugs/second-tab-abandons-a-bid.md).

**A sibling.** A 503's "not recorded" is about one attempt, and pages showed the last attempt's words for the whole request. A staff command whose first
attempt got no answer is now reported as in doubt, and a failed read never speaks of recording.
