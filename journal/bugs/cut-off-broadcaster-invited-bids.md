# A broadcaster that was cut off went on inviting bids

**Found by** a separately run test.

**How it showed.** A broadcaster lost its links to the ledgers, and kept its pages. Its lease expired, but it never told them to use gateways. Nine timely bids of nine got 503 there, and then `closed` at a gateway.

**Cause.** It withdrew only when an owner said that the lease was lost, which it could not hear. That was meant to keep a crowd off the gateways after an outage of the ledgers.

**Fix.** An invitation is suspended while the lane is cut off. If the lease turns out to have survived, it is renewed at once, with no new spell of fitness.

**Cost.** In an outage of the ledgers each signed-in page gets two more short messages.

**Tests.** In `InvitationTest`, `oneThatIsCutOffStopsInvitingBeforeALotCanCloseWithoutIt` and `anInvitationIsBackAsSoonAsAnOutageOfTheLedgersIsOver`.
