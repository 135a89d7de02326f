# A hammer that was sent again overtook bids read since its 503

**Found by.** A third separately run test of the record.

**How it showed.** One gateway's messages took 2 s. The hammer got 503, and the lot showed open. That gateway read a bid. A second
later the clerk's retry was logged at once, and the bid was `hammered`.

**Cause.** A retry kept the first attempt's place, on purpose. An attempt waits 1.8 s at most, so a lane that is always 2 s behind
would otherwise stop the sale.

**Fix.** Each attempt waits for the bids that were read before it came. A retry that runs out of time gets `outcome_unknown`, but
stays in line, and is logged as soon as the lagging lanes have passed it. It is dropped after 30 s, or when bids are turned away or
there is an outage, since bidders are then coming back with newer dates. A first attempt ends with its 503, so a hammer that nobody
repeats never falls later.

**Cost.** Behind a lane that lags by over 1.8 s, a hammer takes the lag plus one failed attempt. A bid that this lane reads after
the retry came can still lose, as it can to any hammer that came first.

**Test.** `LiveHammerTest.aRetriedHammerWaitsForBidsThatWereReadSinceItsFirstAttempt`, and for the other side
`aLaneThatLagsLongerThanAnAttemptWaitsDoesNotStopTheSale`.

**Rejected.** Standing the lagging lane down does not help: its watermarks lag as much with no clients.
