# Noticing a dead balancer that makes no checks

**Problem.** A gateway [noticed a dead balancer](bugs/lots-closed-behind-a-dead-balancer.md) only when its checks stopped. Behind one that checks machines and not pods, as most clouds' do under Kubernetes, lots sold while nobody could bid.
We had said that such a gateway receives just what it would in a quiet sale. That is true only if the sale was quiet before.

## The mechanism

A dead balancer takes all its connections with it. Either they break with no close frame, or nothing more is acknowledged, and a page's stream is written to every 2 s.
So a gateway is no way in once bidders at three addresses have been lost within 3 s of its last word from any client, and 3 s more have passed (`LostBidders`). A request or a stream's acknowledgement ends that, unless it [went round the balancer](bugs/inside-request-hid-a-dead-balancer.md).

| Choice | Why |
|---|---|
| Three addresses | One may be a saleroom's router or a program that exits. Phones fall silent all the time, but not together |
| Only signed-in bidders count as lost | Otherwise a stranger with three addresses could move ends whenever a gateway was idle |
| An onlooker's stream counts as heard | One onlooker who still gets through shows that the balancer works |
| At most two minutes in each ten | Bidders can feign it, and the last three can truly leave together. Lots must close in the end. The time to [rejoin](bugs/feigned-losses-held-lots-for-ever.md) is charged too |
| A gateway that probes its own public address was not built | It needs a new option, and Kubernetes routes such a request round the balancer |
| Counting any drop in requests was not built | A sale's last lot ends with one |

## Results

On real processes, three bidders lost their streams 7 s before an end, and one bid again 5 s after it. Each is one run.

| How they were lost | Before | After |
|---|---|---|
| The connections were closed, as when a balancer's process dies | `closed` | A receipt |
| Their packets were dropped, as when its machine dies | `closed` | A receipt |
| Each sent a close frame | Not run | `closed`, rightly |

The second row failed at first, when the streams only watched and had not joined. Such streams get no beats, so their silence showed only after about 8 s. Pages all join.

## Cost

Each stream at a gateway behind a balancer holds about 100 bytes more. A lane reads one socket's `tcp_info` four times a second, or up to 256 while none has been heard lately. A request reads one more flag.

## What remains

- The first 3 s of the failure, or up to 5 s of a silent one, and whatever follows its first two minutes.
- A gateway that had fewer than three bidders' addresses still counts, and one such gateway is enough for lots to close. So does one whose balancer hides the addresses.
- With no address in `--balancer`, a bidder or a stream with no token that goes round the balancer still hides its death.
- A silent failure whose only bidders are programs that have not joined a sale.
- A balancer whose process hangs while its kernel still acknowledges.
