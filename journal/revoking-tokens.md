# Revoking tokens

**Problem.** A separate review made a bidder's token of 366 days with an admin's token that lasted 3 s. After the decline that the
docs advised, it still read her maximum, and bid in the next open sale. The only full remedy was to drop the token secret, which
signs everyone out. [We had left revocation out](tokens.md) because it seemed to need shared state on every bid's path. It needs
only a local copy of a list that seldom changes.

## Which tokens a revocation ends

Only the last option was built. The others failed on paper.

| Option | Why not |
|---|---|
| A list of tokens' ids | Nobody knows the ids of a thief's tokens, and tokens of 0.4.0 have none |
| Compare the token's `iat` with the revocation's time | A gateway whose clock is a minute fast issues tokens that outlive a revocation. One that is slow issues dead tokens. A margin for the first makes the second worse |
| Count each person's revocations, and put the count in the token | A restore winds the count back, so the next revocation misses tokens that carry a lost count. Providers cannot know the count |
| **Date each revocation later than that person's last, and put the last date in the token** | Chosen. It orders as a count does, but a date does not repeat after a restore, and an `iat` can be compared with it |

So a gateway's clock plays no part. `gavel token` and identity providers cannot ask the ledgers, and their tokens are still dated by
their own clocks. We added no margin for those: it would refuse the bidder who signs in again at once.

**A token issued just afterwards.** A gateway that had not yet polled would put the old date in it, and the token would die within a
second. So issuing first catches up with the directory's owner. All the requests that arrive during one such question share the next.
After a second the token is issued anyway, since 0.4.0 issued tokens with no ledgers. That can only err towards a dead token.
Delaying the revocation's answer until every gateway had probably polled was simpler, but is a guess about time.

**Chains.** Naming only the issuer is defeated in two steps: the thief makes an admin, who makes another. So a token names everyone
through whom it came, each with the date of *their own token*, not the time of issue. That also ends what a revoked admin
issues at a gateway that has not heard yet. A name is kept once, so renewals do not lengthen a token.

## How the list spreads

Each revocation is one directory fact, stored under its house, author and key, so a retry gets the first date and ends no later token.
One fact for each house would have been copied whole at each change. One for each person would have forgotten the keys.

An index by revision lets a gateway ask any copy for those after the revision that it has. It asks four times a second, and takes the
ledger nodes in turn, so one stale copy delays nothing for long. An empty poll is a comparison or one seek. We did not push from
the ledgers: that would need the same catching up after every broken link.

A gateway that has read no copy refuses tokens with 503. An empty node must not answer "none", so it answers that it is unavailable.
The first copy may be old, so the gateway then gives the owner one second to add to it. A gateway that is later cut off keeps its
list: a lease would stop all bidding whenever the directory could not be read.

A vouch can lose revocations. Running gateways would then refuse tokens that restarted ones took. So a gateway that sees
a new epoch compares the lists, and writes back what is missing. A restore makes a new cluster, which only restarted gateways
join, so it cannot know the revocations since its backup, and ends every token.

## Under each fault

| When | What happens |
|---|---|
| A gateway starts | It answers tokens with 503 `keys_unavailable` until it has read the list. Any one ledger node can give it, with no quorum |
| A gateway is frozen for 3 s or more | When it wakes, requests wait until it has read the list again, for at most 1.8 s. Bids keep their dates |
| A gateway reaches no ledger node, or only a minority | After about 3 s, a sale's bids, commands and queries wait until the directory's owner has given the list again, and those of a revoked token are never sent. Other reads with a token get 503 until then. Bids keep their dates, and every request is still answered within 3 s. Whatever it issues to a revoked admin is refused by the other gateways |
| A gateway has reached a sale's ledgers for 1.5 s, but neither it nor they can reach the directory | It goes on with [the list that the sale's owner has](revocations-from-the-owner.md). The directory may be down, and that must not stop the bidding |
| A gateway reaches ledgers, but none has given it a list for 3 s | Calls with a token are held, and get 503 at their deadlines |
| The directory has no quorum | Earlier revocations hold, and a new one gets 503. Issuing a token takes a second |
| Every ledger node and gateway crashes | Until the directory has a quorum again, gateways know only what the running nodes had saved. Most nodes of each of the house's shards have saved any revocation that was confirmed |
| An upgrade from 0.4.0 is under way | A revocation gets 503 `upgrading` |
| A vouch loses revocations | Gateways that go on running write them back |
| A backup is restored | [Every earlier token is void](bugs/restore-lost-a-confirmed-revocation.md) |

A provider's `iat` is in whole seconds, so a token from the second of a revocation counts as older. So does any token with no date, such as one from 0.4.0.

## What a separately run test found

It used three ledgers, two gateways and the receiver, on three cores of a busy machine, so the times are hints.

| Case | Result |
|---|---|
| A silent stream at the other gateway, six times | It was told after 0.13 to 0.38 s. Its bid was refused, and a new token worked at once |
| Each ledger frozen in turn, twice | The other gateway refused the token after 0.17 to 0.59 s, and the receiver after 0.76 to 1.95 s |
| Tokens and a link of a real 0.4.0, after the upgrade | They ended with their subject, and not with their issuer, whom they do not name |
| Everything killed, then one gateway and one ledger started | 503 until the ledger answered, and then 401 |
| Issuing 100 tokens one by one | 130 to 152 ms, against 87 to 97 ms in 0.4.0. That is the question to the directory's owner |
| A restore | The backup's revocations held |

**The receiver went deaf after a restore.** It runs through one, but its links kept the first cluster id that they had learned, so it took every token that was revoked
afterwards. The docs said to restart it, and nothing showed if nobody did. It now makes new links once all its seeds have been silent, and so also writes back what the backup lacked.

**A lone restarted ledger lacked a revocation that was 2 s old.** We guessed that copies are saved only at the log's checkpoints, and were about to add a flush. In fact a changed copy is saved
every 3 s, and one that was 4.5 s old held. At first we let that stand, since the log still has the revocation. But a gateway then took the token for as long as there was no quorum.
A node now saves its copy when that gains a revocation, at most four times a second. What remains cannot be fixed while a gateway may start from any one copy: that node may have been down when a majority recorded the revocation.

**A gateway that was frozen through a revocation took the token for 0.7 s after it woke,** and accepted a bid in four tries of four. It now notices that it has stood still for 3 s, and doubts its list until a read that
began afterwards has been answered, or for 1.8 s. Only the last of these ways was built:

| Option | Verdict |
|---|---|
| Hold every token while the list is over 4 s old | In an outage every bid would be refused before it reached the router, which is what gives its time back. No tokens could be issued either |
| Leave it to owners, which could refuse a lane that has just come back | That stops no read and no new token, and shuts out honest bids |
| Answer 503 from the token check while in doubt | The same check ranks connections and picks their rate keys, so a saleroom would count as one stranger |
| **Shut the lanes' turnstiles** | Input already waits there in order, in bounded memory and with its dates. Only a client that has hung up gets past, and its bid waits as one does for a provider's keys |

On busy cores, four bids awaited a gateway that had been frozen for 6 s, twice: two under the revoked token and two under a good one, with one client of each hung up. Before, every revoked bid was accepted.
Now each got 401 and the good ones were decided, within 0.9 s of the waking, or 4.1 s for a cold gateway's first bids, against 0.15 and 1.6 s.

**A gateway that was cut off through a revocation placed the revoked bidder's bids when its links returned.** We put a TCP relay between a gateway and one ledger, stopped it for 6 to 7.9 s, and revoked a bidder at
another gateway. She and a good bidder each bid every 100 ms across the end of the cut. A bid of hers was recorded after four cuts of four. In two of them she saw no receipt, as the lane had lost its lease, so a test must read the lot.

We had meant to shut the turnstiles when a link returns. But of her five receipts, four were for bids sent *before* it returned. Those had passed the turnstile, and were waiting in the router. Only the last option was built:

| Option | Verdict |
|---|---|
| Shut the turnstiles when a link returns | It misses the bids that the router already holds |
| Keep them shut throughout the cut | Nothing would reach the router, which gives the 503 and asks for time back |
| Refuse all that the router holds if the list has grown | One person's revocation would turn good bids away |
| **Give a call a `Permit` if the list is 3 s old, and check that again before sending it** | The call waits in the router as it would for an owner, with its deadline, its date and its hold on the watermark |

After the same four cuts none of her bids was recorded, and the good bidder's was each time. The slowest answer took 456 ms, against 454 ms. In the one cut where both builds gave receipts, those that waited came about 50 ms later,
which is the router's tick. The cores were busy, so the times are hints. A poll that runs out of time is now repeated at once, so that a returning link finds one waiting; that was not measured alone.
The first version kept a call on the waiting list after its 503, and later sent it. `RechecksTest` caught that.

The turnstile stays for freezes, since it also guards new tokens, and the router has then seen no cut. 

**A gateway that was cut off together with a ledger node believed that node's copy,** so its list never looked old. This and the next were found by reading. The cause was that any answer counted as news.
A copy can now only keep a list current, and not while the gateway hears a mere minority. Once the list is old, only the directory's owner can renew it, at the cost of one more round trip after a cut.
Asking the owner at every poll would be simpler, but its work would grow with the number of gateways. Passing each copy's age down the tree of copies would need new messages, and would change no decision that the gateway can take.

**Reads that share a round of confirmation, and reads of the directory, carried no permit.** We did not give each kind one. Every read's answer is now checked as it is sent, which also ends a long poll that a revocation overtook.

**A held call was sent 1.5 s after the links returned, even if no list had come.** We had feared that ledgers which answer but give no list would stop the bidding. But any node gives its copy with no quorum,
so a gateway that gets none knows nothing. The wait now ends only once some copy has been read in the last 3 s. A refusal, which 0.4.0 gave, no longer counts as an empty list.

What remains:

- The wait ends 1.5 s after the links return, if a copy has been read. A gateway cannot tell a directory that is down from one that is recording revocations beyond a cut, and waiting longer would let the first stop all bidding. For the same reason, a cell that is cut off whole goes on with its list. A revocation [is not confirmed meanwhile](bugs/revoked-behind-a-cut.md).
- No end waits for a lane whose lease has expired, so its bids race the close, and now start later by that read and tick.

**A receiver with no `--ledger` took revoked tokens for good,** and that is how 0.4.0's guide starts it. Demanding the option would have broken those command lines. It now reads the list from the ledgers that
[announce themselves](cluster-id.md#the-receiver). If none does within 2.5 s of its start, it answers staff anyway, since they need the bookings in order to restore a lost cluster.

## What no revocation can know

In each case Gavel gets the same bytes in two histories that need opposite answers.

| Case | The two histories | What a house can do |
|---|---|---|
| An admin of 0.4.0 is revoked | The token names no issuer, so it is the same whether she or a colleague issued it. Ending all such tokens would sign out a saleroom, and the house's other admins, whenever a clerk leaves | [Revoke everyone](../docs/api.md#revoking-everyone) |
| An account is closed at a provider | The provider tells Gavel nothing, so a session looks the same either way | Revoke the person too |
| A name is mistyped | `gavel token` and providers sign without Gavel, so "alcie" may hold a token that she has not yet used. Refusing the name would leave that token alive | Use the staff page, which looks for the name first |
| [A token from a fast clock](bugs/fast-clock-outlived-a-revocation.md) was never shown | It is the same as a later one from a right clock | Revoke again |

## Costs and limits

- A bid costs a hash look-up for its bidder, and one for each issuer, of whom there is usually one. Verified signatures stay cached. Noticing a freeze or an old list adds three readings of the clock, whose cost in a storm was not measured.
- Each change makes a lane look up the holder of each of its streams once, at most every 50 ms. Calling the usual check of a stream's
  token instead would have verified thousands of signatures in one turn.
- Revocations never expire, because `gavel token` and providers set no longest life. Only [revoking everyone](bugs/revocations-filled-a-disk.md) drops them.
- A provider that sends no `iat` can never sign a revoked person in again.

**Tests.** `RevocationApiTest`, `RevocationFeedTest`, `StreamRevocationTest`, `RechecksTest`, `RevokingTest`, `SavedRevocationTest` and `RevocationIT`.
