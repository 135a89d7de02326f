# Either/or and "plus one" bids

**Problem.** A client leaves bids on three lots, to buy one. A leading bid stands and a price never falls, so by the time that two lots close it is too late to choose.

## Where the rule lives

| Option | Verdict |
|---|---|
| Bid on all, and drop the rest at the first win | Lots that close together give two wins, and dropping a leader lowers a price |
| Mark the bids, and check each marked one | A corrected paddle, a hammer, an adjustment and the client's own raise all give a lot with no marked bid |
| Count a client's leads | Every close, strike, adjustment and recovery must keep the count right |
| Keep the group on the client, and read its lots whenever they would gain one | Chosen. It is checked where a lot is gained, and [again at its close](checking-the-saleroom.md), stores no count, and follows re-offers by their links |

A bidder with no group pays one test of an empty list. A long strike already held up the bids of those with a limit, and a group now counts as one.

A lot joins its group even if the bid is refused. Otherwise a book that was imported again with a new Either/Or column would say "the client has this bid already", and the client would buy all three.

## A timed sale

A sealed book needs nothing more, since lots open one at a time. In a timed sale the other bids wait in the same book, and one is placed when its client loses a lead.
Placing it at its lot's end was rejected, because bidders have by then been told that the lot is closed.

That bid may outbid another such client, and so on. So a freed client goes in a queue, and each entry ends by looking at about 200 lots' worth of it. If any are left, the sale's timer fires at once, under whichever node owns it.
The queue also waits out a pause and a strike. Until format 7 it waited for imports and for ends that might yet move, which [could cost a client a lot](dating-waiting-bids.md).
On an idle machine a chain of 1,000 clients took 67, 106 and 369 ms, and held another sale for 29, 17 and 300 ms. The slow run came straight after a slow import, and was not explained.

An open book in a live sale is refused. Its bids show at once, so the first lot would be the only one bid on until it closed.

## Plus one

The earlier of two equal maximums wins, so the extra increment matters only to the later bid, and against an override. The event keeps the amount as it was left, and a strike works the tie out again.
A paddle's correction checks no limits, so the event also records who stepped. The mark is the amount itself, which a cut or a lowering makes stale with no code of its own.

## What a plain bid pays

`bench/bids --brief gavel`, three alternated runs on an idle 32-vCPU machine, before and after this and [other platforms](other-platforms.md). These are microseconds of CPU for a bid.

| | Before | After |
|---|---|---|
| Ledgers, warm and pipelined | 55.0, 53.1, 52.3 | 51.1, 55.8, 51.1 |
| Ledgers, a warm storm | 179, 219, 211 | 171, 186, 183 |
| Gateway, warm and pipelined | 13.2, 12.7, 12.3 | 12.0, 12.8, 11.8 |
