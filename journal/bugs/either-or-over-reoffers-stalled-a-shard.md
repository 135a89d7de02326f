# Either/or bids on lots with many re-offers unseated owners

**Found by** a separately run test of the limits.

**How it showed.** With 400 lots of 200 offerings, each bid that outbid one client stalled another house for 2 s.

**Cause.** Each check walked every chain of its group, about 1.7 million reads in an entry, while the budget counted only lots.

**Fix.** A chain's two ends name each other (`Offerings`), and the budget counts reads. Older chains get their shortcuts the first time that a client's waiting bids are looked at.

**Cost.** A re-offer also saves its goods' first lot. The first look at older chains still walks each once.

**Tests.** `StandingsTest.outbiddingAnEitherOrClientReadsNoChainOfReoffers`.
