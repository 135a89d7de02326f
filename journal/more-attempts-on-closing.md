# More attempts on the limits of closing

These follow [the first attempts](attempts-on-the-limits.md). Each patch was a few lines, and each figure is from one run of the simulator or of a unit test. None was kept.

## A starved broadcaster holds closes until it loses its leases

**Tried.** It withdraws its invitations by itself after 1 s of unfitness, without waiting for the owner's verdict. Its link's lag grew towards 3 s.

| The sickness began, before the end | The close was late by | With the patch |
|---|---|---|
| 1 s | 384 ms | The same |
| 2.5 s | 1,134 ms | The same |
| 4 s | 1,884 ms | The same |
| 5.5 s | 2,636 ms | The same |
| 7 s | 2,923 ms | 2,467 ms |

It gains little, because the bids that it has invited must still be read, and its withdrawal travels as slowly as they do. It also broke `InvitationTest.anInvitationIsBackAsSoonAsAnOutageOfTheLedgersIsOver`.
And a broadcaster cannot see that all the others lag too, as an owner can, so a storm could send every bidder to the gateways at once. The cure is to [read that input sooner](a-receipts-wait.md#not-done).

## One house's refused bids cost a gateway its lease

**Tried.** Refusals count as sickness only if they are in more than one house.

A lane that kept refusing one sale's bids then kept its lease, and that lot was still open a minute after its end, in place of closing after 19 s. Losing the lease is the only bound on the gaps that refusals earn.
So a bidder who could overload a lane could hold a lot for ever. A fix needs leases by house. The 19 s themselves have had [two attempts](attempts-on-the-limits.md#a-gateway-that-keeps-refusing-moves-ends-by-19-s).

## A forged token delays a close by 2.3 s

We had planned to fetch the keys at once when an end waits. They already are, at most once a second. The rest of the wait is because keys refuse a token only if they were fetched 5 s after its `iat`.

**Tried.** Any fetch that began after the token came may refuse it.

That broke `NewKeyApiTest.endsMoveForItsRetryIfForgersHaveLeftItNoRoom`. Those 5 s are also what saves a true bidder whose provider publishes a key just after it first signs with it. A bid is worth more than the delay, so they stay.

## Ledgers that start with fast clocks

**Tried.** If one replica's clock is a minute or more behind the quorum's at a start, the shard goes by that one, as disputed, until a majority that includes a gateway settles it.

It cured `WrongClocksTest.fastLedgersThatBeginWithNoGatewayTakeTheStep`, in which two clocks of three are fast. It did nothing where all three are, as `OpenTimeLimitsTest` showed.
And the replicas see the same when one clock is slow and two are right, as after a power cut with one flat battery. By reading, that cluster would then be unhealthy and date its entries wrongly until a gateway came, and recoveries run with none.
One wrong clock is promised to do no harm, and is far likelier than two, so it was left out.

## Restarting every gateway in turn

A new gateway has had only checks, whether its balancer uses it at once or [in a minute](bugs/lots-closed-behind-a-slow-balancer.md). A stopping one likewise cannot tell whether its balancer has dropped it.
In the slow case lots must stay open, so no rule at either gateway can keep the ends still. The fault was in the manual, which stopped the next gateway too soon. It now waits the minute, as the Kubernetes files already did.

## Not built

| Limit | Why |
|---|---|
| Another house's file of bids moves ends while a shard cannot answer reads | Remembering a sale's house would help only a lane that had asked before, and any signed-in bidder can move the same ends then |
| A flood at a gateway without TLS | [Each fix loses a timely bid](unread-input.md#what-a-flood-can-still-do-and-why). Accepting sooner would not read sooner |
| A first contact through another cell | The owner hears the same with the bid and without it until it arrives. So every close would have to wait for a lookup, a dial and the bid, which is over a second |
