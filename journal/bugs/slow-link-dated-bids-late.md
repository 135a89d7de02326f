# The Java client dated bids late, or not at all, so they paid a premium that rose after them

**Found by** a separately run test of [the fix to bids' dates](bid-dates-lost-good-bids.md). No release had it.

**How it showed.** The client heard the time over a link of 1.5 s each way. A later bid waited in a stopped gateway, the premium rose 0.6 s after it was
made, and it settled at 130, not 110. By reading, a client's first bid had no date at all.

**Cause.** The server's time was taken to be that of the question, so dates were late by the question's way out, for five minutes. It was first asked after a bid.

**Fix.** The time is taken to be that of the answer's arrival, less drift, so a date is never late. The closest such bound is kept unless an answer contradicts it.
A gateway is asked up to three times in a row, until a round trip takes 20 ms or less, and after only slow trips the time is kept for 30 s. An answer that
crossed a sleep, or took over 10 s, is dropped. The client first asks when it is created.

**Cost.** Up to nine small requests when a client is created, and each time that it asks again. A bid made just after a rise can be refused: by the way back
of the quickest answer, the gateway's own lag, and 6 ms a minute of drift. On loopback, with the machine overloaded, bids sent straight after the rise's answer were
refused 5 times of 10, and none of 16 sent 10 ms or more after it. One of the two errors cannot be avoided, and this one charges nobody.

**Wrong guess.** Asking again only after a trip of 250 ms. A new JVM is slow to read its first answer, and a bid straight after a rise was refused three times of three.

**What remained.** A bid has only its age if it leaves before any gateway has told the time, or after a sleep or a clock step. It pays a rise only if that attempt is held up and
no copy overtakes it.

| Rejected | Why |
|---|---|
| Wait for the time | It was built, and [lost bids at the end](bid-dates-lost-good-bids.md) |
| Ask the bid's own gateway first | Not built. It still adds a round trip to a bid that may have no time for one |
| The middle of the round trip | It is late whenever the way out is the slower, as with a stopped gateway |

**Tests.** The client's `BidDatesTest`, and `SavedBidTest.aFirstBidAndItsRetrySayWhenItWasMadeInServerTime`. They replace two tests that demanded or allowed a late date.

**Since removed,** with those tests. The client [names the sale's edition](../bids-bound-to-what-was-seen.md), which errs neither way.
