# One description of each command, and layers in the rules

The saleroom's coming features each add commands, and the rules made that dear and risky.

- Eight switches in `Commands`, `OpenEnds`, `Revisions`, `Drafts` and `Settlements` described a command, and `HouseDesk` had a ninth. Seven had a `default`.
  A command that was left out compiled, and then ran in a draft, passed an open end or escaped a full house's limit.
- The owner learnt that a command must wait by comparing its answer with four strings of bytes. A fifth reason would have gone to the client unnoticed.
- All seven packages formed one cycle.
- A settlement's id hashed the sale's storage key, so another layout of keys would have charged buyers twice.
- The test of whether a bid is in time was written three times.

None of the changes below alters an answer or a stored row.

## Descriptions

| Option | Verdict |
|---|---|
| Keep the switches, and drop their defaults | It fails to compile, as wanted, but a new command is still nine edits in six files, and nobody sees one whole |
| A class for each command | 24 files, most of which would pass a call on |
| A static table by the body's case | A map is checked only when it runs. An import step's role, and every command's lots, depend on the command itself |
| One switch that builds a `Description` | Chosen |

Only the last was built. Four facts have no usual value, so the builder demands them: the role, draft or published, which ends it awaits, and how it counts among revisions.
The rest have defaults, so one can still be forgotten. `mayClose` and `takesRoom` deserve a thought for each new command.

A description is made for each command, with a few closures. A bid has a constant one, and a flat bid never asks.

The switches' three lists of "the command's lots" looked alike and were not. A rostrum's action, a release and an import's step wait for their lots' ends,
but `based_on` is not checked against those lots. An adjustment, a deletion and a renumbering are the other way round. So there is one list, and two facts say who reads it.
`Revisions` still names the commands that have a counter of their own, and `Commands` knows that an import's step is dated otherwise.

## Waiting

| Option | Verdict |
|---|---|
| A sealed result for every command | One more object for each bid |
| An exception | A strike's step has changed the state by the time that it says "wait" |
| A list of bytes, with an array of reasons that the first wait makes | Chosen: `Results` |

Commands other than flat bids do get a sealed `Answer`. A replica passes the reasons on without knowing them, and `Undecided` has one switch over `Wait`.
A gateway still knows an import's wait by its bytes, since only bytes cross the link.

`InTime` is a pair of calls around the decision, because a callback would be allocated for each bid.

## Layers

The order is `state`, `bidders`, `settlement`, `view`, `catalogue`, `bidding`, `house`, `query`. Moving whole classes left 22 upward imports.
Most were a static helper in a large class, such as the formatting of a time in `Bidding`. Two were real calls upwards, and became the interfaces `Installation` and `SaleListener`.
`catalogue` lies below `bidding` because a re-offer creates a lot, while the catalogue needed only helpers from the bids.

The accessor `rules()` became `features()` at about 250 places. That was cheap only because no other change was under way in the module.
The replacement also caught the directory's unrelated `rules()`, which compiled, and was put back.

## Evidence

`FrozenFormatTest` replays the recordings of every released format untouched. `SettlementIdsTest` has ids that 0.6.0 computed.

These are the bytes that the applying thread allocates for a flat bid. They come from [`RulesSpeed`](../experiments/rules-speed/README.md), altered to send 200,000 flat bids and to count bytes, with one run for each cell.
The machine was busy, so no times are given.

| Bids | 0.6.0 | Now | 0.6.0, no escape analysis | Now, no escape analysis |
|---|---|---|---|---|
| All accepted, once warm | 1,744 | 1,746 | 2,321 | 2,300 |
| 1 in 20 accepted | 1,665 | 1,666 | 2,025 | 2,033 |
