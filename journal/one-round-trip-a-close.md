# One round trip for a close

**Problem.** In a storm on [24 small machines](broadcasters-on-separate-machines.md), closes were 107 to 412 ms late at p99, and receipts 72 to 157. A receipt makes two trips through a broadcaster's queues, and a watermark need make only one.
An owner asks for it 80 ms before the end, so a close should be the quicker of the two by far.

**Cause.** A close could take three round trips to the slowest lane, of which a healthy cluster showed nothing.

1. An owner would not ask while an earlier question was out. With 65 ends a second one nearly always was, and its answer was too old for the new end.
2. The lane's watermark stopped at its oldest unanswered bid. In a busy sale some answer is always on its way back, so the owner had to ask again.

[Far lanes](distance.md) had been cured of both, and a lane behind a full queue is a far lane for the length of a storm.

## What each gains

`QueuedLaneTest` simulates one gateway whose packets are held up both ways, and 60 ends. Each cell is the median lateness and the worst, in ms.

| Round trip, ms | Ends apart, ms | Bids there | Before | Asking again after 20 ms | The owner counts the bids that it has decided | **Both** |
|---|---|---|---|---|---|---|
| 70 | 47 | None | 35, 77 | 21, 49 | 35, 77 | 21, 49 |
| 70 | 47 | 77 a second | 68, 111 | 47, 68 | 39, 77 | 20, 50 |
| 70 | 530 | 77 a second | 75, 79 | 57, 80 | 11, 15 | 11, 14 |
| 140 | 47 | 77 a second | 192, 279 | 155, 173 | 126, 209 | 89, 113 |

## What went wrong

- **Counting decided bids rested on the link's order alone.** 23 tests lose a lane's requests while its watermarks arrive, and each then closed a lot on a bid. No real link does that, but promise 7 should not depend on it.
  A watermark now says how many requests went ahead of it, and an owner that has had another number waits for the lane's own word. That protects far lanes too.
- **Asking far lanes every 20 ms as well** failed `DistanceTest` at 1% loss, with a replica in each region. It was chance: ends moved in 6 of 48 seeds, and in 8 of 48 with the old asking.
  In three of the four that were traced, a commit had been slow enough for [time to be given back](bugs/lot-ends-before-price-is-seen.md). [Two other causes](distance.md#ends-that-lost-packets-moved) have since been mended. Far lanes keep their 50 ms.

## Not built

| Option | Why |
|---|---|
| A lane sends its watermark unasked, just before each end that it knows | It saves half a round trip. But the heartbeat that a watermark answers is what dates it through a suspend or a slew |
| The sweep pauses while a watermark or a receipt is due | With 65 ends and 280 bids a second, one always is |
| A higher priority for the links' sockets | The queue is inside the tunnel's device and process, behind the kernel's priority bands. This was reasoned, and not tried |
