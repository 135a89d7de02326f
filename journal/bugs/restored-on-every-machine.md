# A restore that was run on every machine made several clusters with one token

**Found by** a separately run test of the operator's tools. **Partly fixed.**

**How it showed.** Against the runbook, each ledger machine restores its own copy of the file, and staff resume before the status is healthy. Each node owns every shard alone. A lot was sold on one, and again on another.

**Cause.** Nothing told two restores of one epoch apart.

**Fixed.** The receiver now [confirms only one of them](old-books-confirmed-twice.md). The others stay held and sell nothing, and the status names the clash.

A held one still answered from its backup, so it showed a sold lot unsold, and told a bid that had a receipt elsewhere that the sale was paused. Now no held shard shows a lot, and a held restore
decides no new bid. Both get 503 `recovering`. The same was wrong after a vouch, where a booked lot was shown as open until the books were read, so that withholds its lots too.

A read of one lot is served by a watch, whose refusal had no code for this, so it said `overloaded`. That refusal now carries the reason, which older gateways ignore.

**Cost.** Screens are stale for as long as any recovery is held. With a house's own receiver that is until the second export. The path of a bid reads one more flag.

**Open in 0.4.0.** The nodes do not tell each other apart. A held one still shows a sale's terms as of the backup, and lacks later sales. On two machines, a node was also seen to stop on a broken Raft invariant.
With `--incomplete-bookings` no restore is held, so each can sell. The restore's id could travel in the nodes' pulses, which has not been tried. It would not help a node that starts while the
others are down: that looks the same as the only restore, and the receiver is the one party that could tell.

**Tests.** `LostHistoryTest.aHeldRestoreShowsNoLotAndDecidesNoNewBid` and its neighbour, and `RecoveryIT.theBundledReceiverConfirmsOnlyTheFirstRestoreOfAnEpoch`. What was left [was fixed later](wrong-cluster-believed.md).

**A regression,** found by a separately run test of the hold. `GET /v1/sales` left held sales out, since it took their refusal for another house's sale. They are now listed as
`unavailable`, which `RecoveryIT` checks.

**In 0.5.0.** Each restore has [its own id](../cluster-id.md). Those that meet hold each other and answer no gateway. What is left is restores that each start alone, with `--incomplete-bookings` and `--replicas 1`, behind a gateway that is restarted with no pin.
