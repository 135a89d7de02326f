# Only the previous release may run beside this one

Version 0.4.0 let every earlier release run beside it. Three known bugs lay in those programs, which cannot be changed: ledgers of 0.3.0
[sold after a vouch](bugs/old-ledger-owned-a-vouched-shard.md), its gateways [kept lost routes](bugs/stale-routes-after-vouch.md), and crossing edits went unguarded until the last ledger was upgraded.
Version 0.5.0 refuses everything before 0.4.0. Data folders and backups still open.
Version 0.6.0 likewise refuses everything before 0.5.0, by the format in its greeting alone. The rest of this page is about 0.5.0.

## Telling 0.4.0 from the rest

All earlier greetings are alike, and raising the wire version would have split a cluster of 0.4.0. The first messages differ, though:

| Sender | 0.4.0 begins with | 0.3.0 begins with |
|---|---|---|
| A ledger, to a ledger | A pulse of format 3 | A pulse of format 2 |
| A ledger, to a gateway | Its roster | A beat |
| A gateway | A watermark with `sent_at` | One without |

`ReleaseCheck` judges those in the transport, so no other code meets an older program. Greetings now name their format, so the next release can delete it.
Two details came from reading the old code. A lane that swaps a relayed link for a direct one may ask a question before its first watermark, so only a watermark or a request is judged.
And a lane redials at once if a link has worked, so a refused link is muted, and closed only at its next tick.

With real builds of 0.3.0, all three pairings were refused with the reason in the log, and bids got 503. Once every process was upgraded, the same folders reached format 4.

A separate test then replaced the three ledgers and two gateways of a running 0.3.0, one at a time. At each step only the gateways that matched most of the ledgers answered bids, and the others gave 503.
An old gateway that came back afterwards was refused, and an old ledger exited. All 44 answers were the same when their keys were retried at the end.

## Shutting 0.4.0 out afterwards

Once format 4 has begun, ledgers refuse a gateway of 0.4.0 in the handshake. A separately run test started one late, beside a late ledger of 0.4.0, and it went on answering reads, about one a second:
that ledger relayed for it. Owners closed each relayed link at their next tick, but served it until then. They now judge it by its first message. `UpgradeTest` has the case.

## No writes under the old rules

The plan was to hold staff's writes with a 503 while a shard was in format 1 or 2. That was not needed. Every node that can link knows format 3, so an owner logs that step
with its take-over, ahead of any client's command.

## A vouch in mid-upgrade

It is refused while a ledger or gateway of 0.4.0 is running. The script that had shown ledgers of 0.3.0 selling after a vouch was run three times with 0.4.0 in their place, and got no receipt.
Nodes that were named lost and return where no survivor reaches them can still sell, whatever their release.

`FormatGate` used to keep a new vouch from older nodes, because 0.3.0 would not have held the sales. Version 0.4.0 does hold them, so that branch went.

## Two leftovers of old data

**A key that a header would change.** Version 0.4.0 refused such a key on a stream, even if 0.3.0 had given a receipt under it.

| Option | Why not |
|---|---|
| Mark the command "only if known" | A shard in format 3 would ignore the mark and place the bid |
| Send it with `abandon` | A new key would be spent, and leave a refusal in the lot's history |
| A query for the stored answer | Chosen. An owner of 0.4.0 calls the query invalid, so the bidder gets that release's answer until the owner is upgraded |

**A sale listed under the wrong house** by 0.1.0. Only its shard knows whose it is, so each node reads the houses of each shard that it owns, once after it starts, and claims any that
the directory lacks. It reads 16 sales in each tick of 125 ms, so a node with 10,000 takes about 80 s. Recording that a shard has been checked would save those reads, at the price of a new kind of fact.
