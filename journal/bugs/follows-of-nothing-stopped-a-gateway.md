# Silent follows of a missing sale stopped a gateway's bids

**Found by** a separately run test of the gateway's protocols.

**How it showed.** About 2,000 streams with no token each followed 100 lots of a sale that did not exist, and fell silent. The gateway lost its leases, and refused every bid for as long as they stayed.

**Cause.** Only a visible watch was ended by absence. An unseen one kept its subscription, and the lane asked for each of them twice a second.

**Fix.** Any watch ends with `no_such_lot` or `no_such_sale`, once a confirmation that was asked for after it began has found nothing.
An earlier confirmation must not count: a leader's watch starts from a receipt, perhaps on a feed that found the lot missing a moment before.

**Cost.** A `follow` of a lot that has yet to be made is refused, as a watch of it always was.

**Tests.** `StreamOrderTest.aFollowOfAMissingLotEnds`, and `StreamNoticeTest.aLotThatWasMissingIsAskedForAgainForItsLeader` for the earlier confirmation.
