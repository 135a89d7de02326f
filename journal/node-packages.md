# A replica that knows no auctions

**Problem.** A review found that 11 of the 13 packages of `ledger/node` formed one cycle. `Owner` had 518 lines, and eight fields that were null when it served the directory.
`ShardState` and `FormatGate` cast past `StateMachine`, `Replica` held an auction's watches, and every package imported a `Services` of 25 members.

**Decision.**

- `Proposer` stamps, batches and logs commands, and confirms reads, for any shard. An owner has its say in each entry through an `EntryFilter`.
- `Owner` is an interface. `AuctionOwner` has no nullable field, and the directory's owner has 20 lines.
- A `Replica` is given an `Application`, which makes its state machines and owners. `StateMachine` takes the whole `Batch`, and answers for its own format.
- `ReplicaServices` has what replicas need, and `Services` what the work above them needs.
- The 18 packages form no cycle. `ArchitectureTest` reads each module's order from a file, in which a package may name only earlier lines.

| Option | Why not |
|---|---|
| `AuctionOwner extends Owner` | Less forwarding, but the base would call into a subclass that is half built, since an owner logs its take-over as it is made |
| `Replica<M extends StateMachine>` | One node holds both kinds in one map, so the casts would only move |
| Rules as ArchUnit's `layeredArchitecture()` | It says who may use a layer. A contributor asks what a package may use, and the file answers that in one line |
| A narrow record of services for each package | Right in the end, but it rewrites every constructor of settlement and the archive for no change in the graph. `Services` keeps 14 members, six of them lambdas that reach the directory's agent, the archiver or the replicas |

**Proof that nothing changed.** The simulator's fingerprint hashes the time and order of every event. It was the same before and after for all 210 seeds tried: 60 from 0, and 150 from 1,000,000,000.
I expected some to differ, because a deposed owner now fails its queue and its reads before the commands that it held back. None did. Speed was not measured: an entry gains one small object and a few interface calls.
