# Clients' bids

**Problem.** Most houses take written and telephone bids. In 0.4.0 a clerk got 403. An admin could mint the client's token instead, but the history then said `internet`,
and named nobody. The console showed a lot's price, 100, and not the 800 that had been left on it.

**Design.** A client's bid is a staff command that calls the same step as any bid. It is stored as staff's commands are, so the storm's path gains no field and no branch.

| Question | Choice | Why not the other |
|---|---|---|
| Whose key? | The clerk's | The client's own device could choose the same key, and a file would use up their allowance |
| An unknown client, where registration is open? | Refused | A first bid registers its sender, but here that would make a bidder of every typing mistake |
| A file with one bid that is too low? | The others are placed | Two clients on one lot is the normal case, and not a fault in the file. An unknown lot or paddle is one, and places nothing |
| A file in steps, as catalogues are? | No, one entry of up to 2,000 bids | Bids depend on each other through prices and limits, so they cannot be checked ahead and installed later. Several entries would leave half a file after a crash |
| An exact dry run? | No, each bid is checked against the sale as it stands | The rules have no rollback |
| The book on the stream? | No, the console reads it each second | A raised maximum must change nothing that watchers can see |

A file of 2,000 bids on 2,000 lots, from 300 clients, took its shard 85 ms when cold, and then 36, 37, 27, 27 and 28 ms. That was one JVM on a busy machine, with a store in memory, so
they are hints. It is less than a strike on a hot lot takes, and is the reason for the ceiling.

The rostrum's `source` had shared its enum with the history's, and a logged command may gain no enum value. It now has one of its own, with the same numbers.

## At the end of a lot

Because a client's bid was a staff command, promise 7 missed it. In a simulated cluster whose owner froze from 240 ms before a lot's end until 20 ms after,
a clerk's bid that was read 150 ms before the end got `closed`, where an online bid got a receipt. The gateway neither dated the bid nor held its watermark for it,
and the rules kept it waiting until the end was final.

| Option | Result |
|---|---|
| Date it back in the rules, as an online bid is | This would move no end, but entries of format 4 would get other answers. A field to mark new entries needs a new format too |
| Only have the gateway route it as a bid | The test still failed. The bid waits for the end to be final, and the end waits for the bid |
| Also have the owner log a short gap, if such a bid is undecided and was read before its lot's end | Chosen. An online bid that its gateway cannot date is treated so already, and nothing new is logged |

The cost is that the sale's lots which are about to end get about 2 s more. A bid that is prompt, or was read after the end, moves nothing. `ClientBidInTimeTest` has these cases.
A gateway without its lease now sends a clerk's bid elsewhere, as it does any bid. A file is still a staff command, since it can take seconds to read.
