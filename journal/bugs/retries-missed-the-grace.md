# The bundled clients' retries missed the grace

**Found by** separately run tests.

**How it showed.** After an outage of 3 s, 11 of a distant Java client's 20 bids got `closed`. After an outage under a crowd, 13 of 20 pages were shut out, though each had a working stream before the end.

**Cause.** A bidder's failed bids went strictly in turn, a round trip apart, even once they passed. And only a page's first attempt could use its stream, so every retry depended on a gateway's door. The Java client could also wait the whole 2 s before a retry.

**Fix.** One bid is retried while they fail, and all that wait go once any has its answer. A page sends every waiting bid on its stream as soon as that begins to take bids, and sends it the copy of a retry that a gateway leaves unanswered.
The Java client waits at most 1.6 s between a bid's attempts. The load tool's clients do all the same.

**Cost.** In an overload, each answer releases that bidder's waiting bids for one attempt each. Released bids can overtake one another.

**Tests.** `GavelClientTest.onceOneBidHasItsAnswerAllThatWaitGoTogether`, `RetriesTest`, "once one bid has its answer" in `outbox.test.js`, and the two tests of a stuck bid in `calls.test.js`.
