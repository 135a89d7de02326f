# One meaning for each name, and packages by subject

**The problem.** A review of 0.4.0 found standard ideas under private names: nobody who looks for an election timeout searches for
`Patience`. Other names had several meanings. `Books` was four classes and so was `Outbox`, while gap, outage and lost time were one thing.
`gavel.auction` and `gavel.ledger` were flat lists of about 60 classes each.

Earlier entries in this journal keep the words of their day. These tables translate them.

## Classes

| Was, under `gavel` | Is | Why |
|---|---|---|
| `ledger.Patience` | `ElectionTimeout` | An adaptive election timeout |
| `ledger.Crowding` | `CpuContention` | Other programs compete for the cores |
| `ledger.Hunger` | `LoopLag` | How late the event loop's ticks are |
| `ledger.disk.Journal` | `WalWriter` | It writes the write-ahead log; the journal is this folder |
| `auction.Books` | `WorkingSet` | The books are the accounts system's |
| `cli.operator.Books` | `ExportedBooks` | The same |
| `load.check.Books` | `FinalState` | The same |
| `auction.Outbox` | `PendingSettlements` | The outbox is the pages' documented class |
| `consensus.Outbox` | `RaftOutput` | The same |
| `gateway.stream.Outbox` | `SendQueue` | The same |
| `ledger.DeliveryWindow.Outbox` | `Source` | The same |
| `directory.Roster` | `NodeReports` | A table of reports, not a list of members |
| `consensus.Replica` | `RaftState` | A replica is one shard on one node |
| `routing.Owner` | `ConfirmedOwner` | The router's knowledge of a thing is not the thing |
| `routing.Shard` | `ShardRoute` | The same |
| `routing.Shards` | `ShardRoutes` | The same |
| `routing.Ledgers` | `LedgerLinks` | The same |
| `routing.Leases` | `HeldLeases` | The same |
| `ledger.Allowance` | `InFlightLimit` | Two unrelated limits had one name |
| `gateway.stream.Allowance` | `TokenBucket` | The same |
| `ledger.Backlog` | `CommandQueue` | Two unrelated queues had one name |
| `gateway.Backlog` | `UnsentBytes` | The same |
| `protocol.wire.Beat` | `GatewayHeartbeat` | The heartbeat between a ledger and a gateway; Raft has its own |
| `protocol.auction.store.Outage` | `GapRecord` | The stored form of a gap |
| `gateway.Rehearsal` | `GatewayWarmUp` | Each warms a JVM up; a rehearsal is a trial restore |
| `storage.Rehearsal` | `LedgerWarmUp` | The same |
| `directory.Epochs` | `Recoveries` | It begins restores and vouches; `Epoch` is the number |
| `directory.Calls` | `PeerCalls` | Another class of the product has the name |
| `directory.Records` | `DirectoryRecords` | The same |
| `directory.Answers` | `ControlAnswers` | The same |
| `protocol.directory.SaleRecord` | `SalePlacement` | The same |
| `ledger.Answer` | `Completion` | The same |
| `ledger.leases.Lane` | `TrackedLane` | The same |
| `consensus.Role` | `RaftRole` | The same |
| `auction.Catalogue` | `CatalogueEdits` | The same |
| `auction.Limits` | `SizeLimits` | The same |
| `routing.ServerClock` | `ClusterClock` | The same |
| `gateway.api.Call` | `ApiCall` | The same |
| `gateway.json.Answer` | `RenderedAnswer` | The same |
| `gateway.json.Json` | `JsonWriter` | The same |
| `gateway.stream.Faults` | `ConnectionErrors` | The same |
| `accounts.Database` | `SqliteDatabase` | The same |
| `accounts.Json` | `AccountsJson` | The same |
| `cli.Api` | `ApiClient` | The same |
| `cli.Failure` | `CommandFailure` | The same |
| `cli.operator.Target` | `TargetCluster` | The same |
| `catalogue.Cell` | `SheetCell` | The same |
| `consensus.Change` | `ChangeStatus` | The same |
| `gateway.Peer` | `RemoteEnd` | The same |
| `ledger.archive.Lineage` | `ClusterLineage` | The same |
| `ledger.requests.Reads` | `ConfirmedReads` | The same |
| `ledger.archive.Recall` | `ArchiveRecovery` | To recall is to call a former member |
| `ledger.publishing.Roster` | `PublishedLedgers` | The ledger list, as lanes were last sent it |

## Words

These changed in classes, variables, Protobuf fields, comments and the manual.

| Was | Is | Why |
|---|---|---|
| conduct | role state | The state and behaviour of one Raft role |
| bearings | recovery hints | What a host tells a replica that is recovering |
| heir | successor | The voter that is to own a shard next, by transfer or by election |
| pulse | peer heartbeat | The heartbeat between ledger nodes |
| pulse, in Raft | coalesced heartbeat | One message for all the Raft groups that two nodes share |
| pulse, in the clients | liveness | Whether a stream is alive and keeping up |
| beat | heartbeat | The usual word. A `beat` is now only the stream's message |
| life | generation | A node begins a new one whenever it cannot trust its disk |
| space | keyspace | One replica's range of keys |
| rehearsal | warm-up | As in the flag `--no-warm-up` |
| roster | ledger list | The message that lists the ledger nodes |
| outage | gap | Time that is given back is a gap. An outage is now only a spell in which something is down |
| lost time | gaps | The same |
| unheard | watermark lag | How far the watermark is behind an entry's stamp |
| patience | timeout | The usual word |
| token | fencing token | A bare token is a bearer token |
| mark | watermark | A mark is a recovery's empty settlement |
| mark | batch id | The random number of a batch in the log |

## What stayed

JSON, flags, metrics, the texts of logs, files on disk, Protobuf's field numbers and both clients' documented names are as they were. A log line's `logger` is its
class's name, and so follows the table. *Witness*, *vouch* and *lane* are not the usual terms, but operators see them, and a second
word inside the code would be worse, so [the manual defines them](../docs/glossary.md). The simulator and the load tool keep their own
`Lot`, `Bidders` and the like, which model the same things from outside.

## Packages

Java has no access level between one package and everyone, so dividing a package makes public whatever crosses the new lines. Each
division was costed from the compiler's record of who uses what. On a tree with 962 package-private members in the two packages:

| Division | Members made public |
|---|---|
| Settlement apart from recovery, a shard's owner apart from its queues, and peers' links apart from their identities | 630 |
| **Each of those pairs together, and about ten classes moved to their main users** | 539 |

Moving `AuctionMachine` or `LedgerNode` into one of its parts would have saved 25 or 30 more, but would hide where to start reading.
In the end 93 of the 135 package-private types, and 553 of the 990 package-private members became public.
That is the price of the split. Most of the rules' share is the state that every rule reads.

## How it was done

Searching and replacing text cannot tell four classes named `Books` apart, or a node's *lives* from "a sale lives in one shard". So a
script renamed each declaration and its uses as the compiler resolved them, in the planted bugs too. A new name can still compile and
mean something else, if it hides a field. The script therefore resolved the tree again, and checked that every name meant the same
declaration as before. Comments and the manual were changed by patterns, each confined to the files where the word had that sense.
