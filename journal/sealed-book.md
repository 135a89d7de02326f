# A sealed book

**Problem.** In a live sale one commission bid of 4,500 at once showed strangers a price of 3,800, which was the secret reserve, days before the sale.
A later, lower commission was refused as `too_low`, so if the first client withdrew, the second had nothing standing. And to withdraw at all took a strike, which renames the lot.

## What a held bid is

A row under the lot, keyed by negated amount and sequence, and two fields in its bidder's own record of the lot. Holding one reads no other bidder's record and makes no version.
That is why nothing can leak: there is no answer to censor. `SealedBookTest` runs a rival through every refusal and every kind of query against a full book and an empty one, and demands equal answers.

A receipt says `held` by having no price. So the flat outcome record and the stored answers gained no field, and a plain bid gained one test of a flag in the terms.

## The opening

| Option | Verdict |
|---|---|
| Play all in one entry | Unbounded. Each bid is another bidder's, with a record to read and write |
| Play only the top two | Constant work, but the rest never become bids. Striking the top one must fall back on the third, and any number of the highest may have been declined since |
| Play all, 200 to an entry, as a long strike does | Chosen. Watchers keep the old state, the feed and the lot's bids wait, and a new owner carries on, all by code that strikes had already |

The same steps move a book to a re-offer. After the opening the lot has only ordinary accepted bids, so strikes, paddles and adjustments needed no change.

**Highest first, and not oldest first.** The leader and the price are the same either way. Oldest first would need a second index for the auctioneer's book, and would put a run of leaders
in the feed who never led for anyone to see, each of whom a house would tell that they had been outbid. The cost is one odd tie: a maximum that a limit cuts down to an earlier bid's amount wins against it.

## Limits

Counting every sealed maximum against its bidder's limit would refuse a client who leaves twenty bids to win two, and withdrawing a lot would have to free 10,000 bidders.
So a bid must fit when it is left, uses nothing, and is checked again at the opening, as any maximum is before it acts.

## Smaller choices

- A lower bid does not replace a higher, since two devices' bids can arrive in either order. For the same reason a cancellation names the amount.
- A bid under the opening price is still refused. That price is public, and a receipt for a bid that can never be played would mislead.
- The first idea was that a lot with a price is no longer sealed. A lot that is put back, or a passed one offered again with its bids, would then give its reserve away to the next commission. Every upcoming lot holds new bids.
- A timed sale has no moment of opening, so it is refused. Sealed tenders are another feature.
- Terms that leave `book` out keep it, or a program written for 0.6.0 would unseal a sale by correcting its title.

## Figures

From one run of `ONLY='Running|Sealed' bench/features 100`, with the whole cluster and its driver on three cores of a shared machine. An idle machine has yet to run it.

| | Took, ms | Slowest bid meanwhile in another sale of that owner, ms |
|---|---|---|
| Open a lot with 9,999 sealed bids | 546 | 38 |
| List 10,000, or cancel one | 356, 19 | 24, 24 |
| Import 2,000 from one file | 603 | **510** |
| For comparison, five small commands in the same run | 29 to 100 | 34 to 62 |

A file of bids is still one entry, as it is with an open book. This was a new process's first, and no open book was timed beside it.

A plain bid with `Max-Total` was timed in the state machine alone, against 0.6.0 and so with all else that has changed since: three alternated runs, each the best of eight rounds of 50,000 accepted bids.
0.6.0 took 3,423, 2,540 and 2,601 ns, and allocated 4,344 to 4,528 bytes. With the book and the charges it took 2,756, 2,726 and 2,875 ns, and 4,544 to 4,657 bytes.
So it may cost 0.2 µs more, of the 40 µs or more that the ledgers spend on a bid. The likely cause is that its records have more fields. It stores nothing more.

The simulator's first two runs passed without having run any of this: the command's build does not compile the simulator, and its old classes were used.
Equal counts of bids in both gave it away. `keep-cancelled-bid` is planted so that the seeds must go on reaching a book.

## A file in parts

The 510 ms above was no accident of a busy machine. On an idle one, a new process's first file of 2,000 sealed bids held another sale for 286, 293 and 329 ms.
A profile had no single cause: about half was placing the bids, three tenths the scans for a lot's twin, which every row repeated, and a fifth the cells that a file leaves behind.

| Option | Verdict |
|---|---|
| Step through it in the ledger, with the gateway repeating the command | Each step logs and parses the whole file again |
| A dry run of each part, and then each part | A retry's dry run could be refused for an edit that came after the first copy |
| The first command checks every row and places 100. The rest follow under keys made from the first | Chosen, for a sealed book. A lot's twin is now also looked for once |

With both changes, in runs alternated with those three, the other sale waited 127, 136 and 48 ms, and the file took 503 to 608 ms in place of 271 to 374. The two changes were not timed apart.
What is left is probably the check of all rows in one entry, in code that has yet to be compiled. If the sender gives up half way, the earlier rows stand, and importing the file again finishes it.

At first any other file stayed one entry ([no longer](checking-the-saleroom.md#a-timed-sales-file-in-parts)), and 2,000 either/or bids in a timed sale held the other sale for 167, 208 and 372 ms. There promise 7 dates every row from the file's last byte,
so parts need a gateway's hold to outlast several commands, and 0.6.0 has keys for whole files.

Opening a lot with 9,999 sealed bids held the other sale for 19 to 36 ms in all six runs.
