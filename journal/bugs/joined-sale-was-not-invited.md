# A stream that only joined another cell's sale was not invited to bid

**Found by** [a separately run test](../checking-broadcasters.md#by-hand). It was told to use gateways for over 15 s.

**Cause.** A lane invites bids only once it is fit on a link to the owner, and nothing asked for that link. The sale was first looked up after 10 s. With an old route and no link, it never was.

**Fix.** A wanted sale is looked up at the next sweep, and keeps its shard in use, as a watch does.

**Cost.** A joined sale that does not exist is looked up 10 s sooner.

**Test.** `JoinWithoutAWatchTest`, in both cases.
