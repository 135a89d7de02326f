# A backlog belongs to a house

**Problem.** In a separately run test, one flooded gateway made another house's closes 4 to 6 s late, and one bidder with 15,000 connections stopped that house's bids for 10 s.
Input that a lane has not decoded may hold a bid in any sale, so every close waited for it. And by arithmetic 1,188 [self-made accounts](signing-up.md) filled a gateway.

## Whose closes wait

A stream that is opened with `?one_house` is bound to the house of its first token (`Binding`), and refuses any other's. The pages open theirs so, and a watermark dates each house's oldest undecoded input. The old field still covers all of it, so an owner of 0.6.0 waits as before. An old lane sends only that field, which a new owner takes for every house's.

| Choice | Why |
|---|---|
| Bind, and do not look into the input | TLS hides it, and decoding is the cost that is being put off |
| Only a client that asks is bound | At first every program's connection was, until it showed a second house's token. Its first bid there could then lose its lot, which [narrowed promise 7](#keeping-promise-7-whole) |
| HTTP connections are never bound | Browsers, proxies and most libraries pool them by origin, so no request can speak for the next. A stream is one client's however it came |
| The owner lists the house's sales that are due, and the log is as before | Logging houses needed a format, and a house in every rule that asks whether an end is final. Listing all its sales would put hundreds in each entry |
| It also lists sales with an unanswered command | An entry that has yet to be applied can add a lot that ends at once. I expected saves that bring an end forward, but the rules refuse those |
| A refusal counts against a lane only if an end in its own sale is near | Any house's near end used to make it count, and a lost lease sends every house's bidders away |

`HousesApartTest` has the cases, and catches the planted bugs `pass-house-backlog` and `pass-unapplied-end`. At first it missed the second, because an old timer kept the sale due. The random evenings have one house, and put no input off.

## Shares

Each house has two shares: one for staff and bidders who have had a receipt at this gateway, and one for the rest. A gateway cannot know who is approved, but a receipt binds its bidder, where an account costs nothing.
Shares get equal time in each of a lane's lines, and equal turns at its credit. The owner's own queue stays in order of arrival, and credit keeps it short.

In a full gateway the fullest house yields until the other has as many places. So a flood can take places from a house that has over half. A small assured share was rejected unmeasured, since a flood that came first would then keep an honest crowd out.

**A flood's 429s are put off.** To stop reading after the answer would delay the next bid on that connection, which behind a balancer is someone else's. An unanswered request stops its connection just as well, and a shared address loses nothing but prompt refusals.
Closing a bidder's connections past the 256th makes a flood redial, and a connection that has shown no token holds every close. So those are closed only after a 429 has waited for up to 30 s, and keep their places meanwhile, to be ousted first.

## Measured

`bench/neighbours` ran on an idle 32-core EPYC VM, three clusters side by side, without TLS. Before is bc16ae8e and after is dce55ce5, alternately. All the changes were timed together, with [the catalogue's](common-reads.md). Each cell lists the runs, for the sale in the flooded shard.

| Flood | Build | Median close, ms | Latest close, ms | Receipt p99 by its own gateway, ms | A new connection's slowest read at the flooded one, ms |
|---|---|---|---|---|---|
| 60,000 bids a second | Before | 869, 799, 802 | 986, 985, 932 | 307, 351, 126 | 242, 146, 189 |
| | After | 210, 176, 204 | 334, 214, 319 | 68, 120, 96 | 140, 132, 137 |
| The same for 5 s, up to an end | Before | 104, 49, 16 | 1,182, 981, 1,084 | 492, 664, 338 | 234, 381, 173 |
| | After | 17, 18, 23 | 230, 154, 145 | 36, 68, 85 | 88, 106, 112 |
| One bidder, 15,000 connections | Before | 3,513, 4,263, 5,046 | 5,464, 7,149, 7,039 | 11, 16, 14 | 6,054, 7,736, 7,639 |
| | After | 12, 11, 11 | 1,643, 1,594, 1,476 | 52, 17, 16 | 2,355, 2,048, 2,129 |
| 20,000 registrations a second | Before | 870, 770, 613 | 2,797, 2,355, 2,600 | 1,040, 1,470, 1,032 | 3,538, 3,099, 3,346 |
| | After | 272, 225, 220 | 1,800, 2,500, 1,930 | 2,242, 779, 1,349 | 2,560, 3,211, 2,647 |
| 1,200 accounts of 16 connections | Before | 17, 15, 16 | 46, 67, 66 | 66, 118, 196 | 153, 249, 385 |
| | After | 9, 15, 12 | 21, 22, 32 | 36, 45, 41 | 163, 114, 182 |

Before, the one bidder moved two or three ends, and 236 of the other house's 240 bids at that gateway failed. After, no flood caused an error or moved an end. The accounts shut nobody out in either build, probably because the rig's probe came early enough to hold a place, so only `PlacesTest` shows that gain.

**The aims of 300 ms for closes and 250 ms for receipts are met only in part.**

- **Both floods of registrations still make some close 1.5 to 2.5 s late.** Their connections are silent until the start, so thousands of first requests come at once, with no house. That this is the cause was not traced.
- **Receipts through the flooded gateway were not measured well.** The rig then had one bidder for each sale, due every 50 ms, so a longer wait piled up. Beside the bids that gave a p99 of 10.7 s before and 1.6 s after, and beside the registrations 11 s and 4.4 to 5.3 s. It now has ten, and was not timed again.
- **The flood itself got less.** Of 720,000 bids, 650,000 to 668,000 were decided in time before, and 574,000 to 630,000 after. My guess is that the smaller share is served sooner, in smaller reads and writes.
- **Registering was not made as cheap as bidding.** One cold lane served 4,800 to 6,600 a second before and 6,700 to 7,200 after, while the busiest ledger used about 1.5 cores. Registrations now [gather with bids](group-commit.md), and a lane no longer checks each again for a pipeline that it seldom has.
  A profile on a starved machine was flat: a new token was 17% of the lane, and the rule 5% of a ledger. Several gateways into one warm owner were not tried, so its limit is unknown.

## Keeping promise 7 whole

Until it is decoded, a connection's first bid in a second house looks like more of the first house's flood. So either that bid is refused, or every close waits for the connection.

| Option | Verdict |
|---|---|
| Refuse a second house on every connection | Programs of 0.6.0 that serve several houses would break |
| A field in `join` or `auth` | A gateway of 0.6.0 refuses unknown fields, and a page may meet one in mid-upgrade |
| **A query on the stream's URL** | Chosen. Older gateways ignore it. The Java client does not send it, since `signIn` may be given any token |
| `Connection: one-house` for HTTP | Browsers cannot send it, and a program that floods would not |
| Look into waiting input for another token | Input waits ahead of TLS, so the look would have to decrypt it, and then unmask it and allow for JSON's escapes. For a flood of new accounts it would have to decode each token too. That is much of the work that is being put off. Judged from the code, and not built |

Shares still go by the first token, since a wrong guess there costs only time.

Before is 39767959, and the two builds ran alternately, laid out as above. That VM's host was busy: its CPUs waited for 120 to 310 s in each minute's run, so these times are worse than those above.

| Flood | Median close before, ms | After | Latest close before, ms | After |
|---|---|---|---|---|
| 60,000 bids a second from pages | 148, 280, 352 | 200, 225, 406 | 300, 738, 950 | 391, 464, 821 |
| The same from programs that declare nothing | 226, 165, 528 | 891, 828, 877 | 509, 405, 770 | 1,120, 1,240, 1,368 |
| 20,000 registrations a second, by HTTP | 145, 314, 243 | 563, 487, 553 | 2,338, 2,868, 3,477 | 1,874, 1,115, 1,873 |
| One bidder, 15,000 connections | 1,397, 229, 2,021 | 25, 21, 2,721 | 5,877, 4,694, 6,297 | 3,692, 3,970, 7,031 |

So pages lose nothing, and a flood that declares nothing makes other houses' closes about as late as it did before backlogs had houses. No end moved. The last flood caused errors at its gateway in two runs before and one after, and its times are mostly the host's.

## What remains

- Anyone can stay unbound, and always could. Such a flood gets only its share of a lane, but holds every close, unless it is made of [errands](errands.md).
- A lane that is starved as a whole still holds every close. With the whole cluster and the one bidder's flood on two shared cores, one run had closes 5.6 s late, three moved ends and errors.
- The plain storm has not been timed against these changes.
- A gateway's memory and a ledger's room for watches still trust any token.
- A lane that refuses bids near their own sale's end for 5 s loses its lease for every house.
