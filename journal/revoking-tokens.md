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
join, so it loses the revocations since its backup unless the bundled receiver, which runs the same feed, gives them back.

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
every 3 s, and one that was 4.5 s old held. That is within the promised 5 s, and the log still has the revocation, so nothing was changed.

**A gateway that was frozen through a revocation takes the token for 0.7 s after it wakes,** and accepted a bid in four tries of four. That is open. The fix in the gateway would be
to hold every token while the list is over 4 s old. It was not built: after any outage or overload of that length, every bid would wait for one more round trip, to stop the rare one
under a token that was revoked during that very fault. It is better stopped by an owner that takes no bids from a lane which has only just come back.

## Costs and limits

- A bid costs a hash look-up for its bidder, and one for each issuer, of whom there is usually one. Verified signatures stay cached.
- Each change makes a lane look up the holder of each of its streams once, at most every 50 ms. Calling the usual check of a stream's
  token instead would have verified thousands of signatures in one turn.
- Revocations are never dropped, because `gavel token` and providers set no longest life.
- A provider that sends no `iat` can never sign a revoked person in again.

**Tests.** `RevocationApiTest`, `RevocationFeedTest`, `StreamRevocationTest`, `RevokingTest` and `RevocationIT`. `testing/known-issues/thawed_gateway_takes_revoked_token.py` shows the open case.
