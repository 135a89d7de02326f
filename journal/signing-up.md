# A stranger signs in

**Problem.** A separately run test opened a lot as a newcomer, and was told to find a link from the house. Links were made singly, for one device and one sale. A provider's bidder was signed out in the next sale, and was
registered with no name. Only the chosen options were built, so the others have no numbers.

## Who turns it on

| Option | Verdict |
|---|---|
| A house's admin, by `PUT /v1/house` | Gateways would need another list that follows the directory, and would call URLs and mail servers that a house chose |
| **The operator, by `--sign-in HOUSE`** | Chosen. Providers are named that way already, and one house's strangers share gateways with every other house |

Pages learn of it from `GET /v1/gateways`, which they read anyway, so a crowd makes no further request. Anyone can therefore list the houses that have it on.

## The code flow

| Where an attempt's state, nonce and verifier are kept | Verdict |
|---|---|
| In the gateway that began it | No other could finish it, and strangers could fill the table |
| In a cookie | No gateway reads one, which is why any origin may call them. It would not reach a peer on another domain |
| Sealed in `state` | That does not bind it to the browser, so a planted code would sign the victim in as someone else |
| The page does the whole flow | It cannot keep a client's secret, and needs CORS at the provider and a library in every page |
| **Each is a hash of a random secret that the tab keeps** | Chosen. Gateways store nothing, and a change of the cluster's secrets breaks no attempt |

The return address stays in the tab too, so there is no parameter to check. Each house has its own redirect, so one provider's code is never posted to another.

**Finishing gives the provider's token, and not a session.** A code works once, but a new signing key gets 503 until the gateway has fetched it. Had one request done both, that 503 would have spent the code.
So the page goes on to `POST /v1/sessions`, which it can retry, and which alone checks signatures, ids, revocations and `staff=yes`. If a gateway dies after the exchange, the person presses the button again.

A sign-out leaves the provider's own session, so the next person on that device would have been signed in as the last with one press. The next attempt therefore sends `prompt=login`.
Someone who only closes the tab is still signed in at the provider. [A later test](checking-sign-in.md) made this hold at every gateway of a domain.

Nimbus's calls block. Each house has its own 32 threads, made at its first attempt, so a hung provider delays no lane and no other house, and a gateway's start calls nothing new.
At 200 ms an exchange that is 160 sign-ins a second for each gateway, by arithmetic. Beyond that they get 503 `overloaded`.

## Emailed links

They are [the links that staff make](sign-in-links.md), with the address inside. So the sale's log spends each once, and a scanner spends none. The sale and lot must exist, so a requester puts no word of their own in the mail.

| The bidder's id | Verdict |
|---|---|
| The address | Ids are in every bid and settlement, and cannot be erased |
| A keyed hash | Replacing or losing the key would give everyone a new account, and lift every bar |
| Random, with a table | Signing in would need a second quorum, and an erasure or a restore would lift a bar |
| **A plain hash of the house and the address** | Chosen. Its cost is that a guess at the address can be checked against an id, even after an erasure |

It has a reserved prefix, so no provider's user can choose it as their subject. Mail goes to the lower-cased address, so the account is exactly the mailbox that was proved.

There is no table of accounts, so an answer cannot reveal one. The answer waits for the mail server, since a queue would say "check your mail" during an outage. A mailbox that has had its share is answered sooner,
which shows that links were lately asked for it. A request with a token is refused: limits count a token's holder apart from their network, so each new account would have brought 200 more links.
The limits are each gateway's own, and many networks together can still keep a mailbox at its limit. Its owner then has a live link from them, which is as good.
At first `ada+1@` counted against `ada@`, whose owner would have got only links to other accounts. Tags now share an allowance of their own, so only someone who uses a tag can be shut out like that.

**Staff's invitation** is a page over `POST /v1/tokens`. A link that works once needs a sale's log, and staff have no sale. So it stayed in the browser's history, until it was [spent among the house's profiles](bugs/invitation-worked-again.md).

## Limits that trust a token

All were made when only a house could give a token. Emailed links cost a mailbox for each account, and a domain has any number of those: one network gets 200 at once and 360 an hour from each gateway.
A token is judged alike in every house, so turning sign-up on for one weakens these for all.

| Limit | With many accounts | How it is known |
|---|---|---|
| A person's first 16 connections are never ousted | 1,188 accounts fill 19,000 places, and keep out bidders and staff | `PlacesTest` |
| 200 bids a second for each bidder | Rates add up, so they can fill an owner's queue and decide when lots close. Refused bids are logged too, so approval does not help | `BidRatesTest` for the sum, and the rest by reading |
| 5,000 requests a second for each bidder or address | Rates add up, and no longer count against the address | Reading |
| A lane's time for bidders' input, for which closes wait | They share that rank, so a flood delays closes. Ends may move, where a stranger's flood moved none | Reading |
| A shard's waiting calls are shared by caller | Each account has a share | Reading |
| The last quarter of a gateway's memory, and of a ledger's room for watches | They can take it | Reading |
| A token lets a request into a full gateway | So does theirs | Reading |
| A bidder's request shows `WayIn` that the balancer passes clients | Only from someone who can go round the balancer. `--balancer` makes the address count instead | Reading |
| A bidder's visit takes a lease on the sale's shard | They can make a guest gateway one that closes wait for | Reading |
| 20,000 keys for each bidder in a sale, and a registration | Nothing caps a sale's bidders, so its disk grows with accounts. Staff's list fills with pending ones | Reading |
| A house's 10,000 revocations, and bars that every node copies | Staff cannot answer a flood one account at a time | Reading |
| Staff's rooms for bodies and long answers, and holds for staff's commands | Unchanged, since they need a staff role | Reading |
| Bids that wait for a provider's keys | Unchanged, since they never trusted a token | Reading |

Places, a lane's time, its waiting calls and whose closes wait are [now shared by house](backlogs-by-house.md), and a receipt sets a bidder apart within one. Rates and a gateway's memory [followed](free-accounts.md). The first idea was to count a self-made account against its network until a house has approved it. But a gateway does not know who is approved, and a saleroom shares one network.
