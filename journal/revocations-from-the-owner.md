# With no directory, a gateway asks the sale's owner who is revoked

**Problem.** A revocation is confirmed once the shards with its house's sales have it. A gateway took any ledger's copy as current, so long as it heard most of its own cell.
[A cell that was cut off therefore kept an old list](bugs/revoked-token-bid-through-another-cell.md), and could still send bids to another cell.

| Option | Verdict |
|---|---|
| Confirm only once every cell has it | One lost cell would stop every house's revocations |
| Send the list's revision with each bid, for the owner to check | It adds to every bid, for a rare fault |
| Hold other cells' calls until the directory answers | A directory that is down would stop those bids |
| Read most of the shard's nodes | A node that is out of touch already pulls from its fellows, so its owner's copy says as much |
| **A copy says when it is out of touch, which makes the list stale. A call then waits until its shard's owner has given its own copy** | Chosen, for every shard alike |

The owner's copy is trusted for 1.5 s and read again after 0.5 s, so a steady flow of bids never waits. Calls are released by shard, or one whose owner is missing would hold up the rest.
A gateway that hears such a copy asks the directory's owner at once, so one node's slow reports do not make its list stale.

[An earlier entry](revoking-tokens.md#what-a-separately-run-test-found) said that a copy's age would change no decision of the gateway's. That overlooked a gateway that reaches a shard which its own ledgers do not.

**Cost.** Nothing while the directory answers. From about 2 s into its outage, each call has its token checked again, and a lane's first call to an owner waits for one round trip. That was not timed in a storm.

**What nearly went wrong.** The mark was first put on the page of facts. A node refuses an older gateway any page with a new field, so in an upgrade those would have had no list just when the directory was down. It is on the answer instead.

**Limits.** A ledger of 0.7.0 never says that it is out of touch. A node says so after two periods of its reports, which grow beyond 50 nodes, so with over about 300 nodes the 5 s can be passed. Watches are not held, so an open stream at such a gateway is signed out only once the list has been read.
