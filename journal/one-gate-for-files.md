# One gate for every kind of file

**Problem.** Files of lots, bidders and bids had gained their guards one bug at a time: respelt ids, placeholders, `based_on`, erasures and [weighed cells](weighing-cells.md).
Files of calls, running orders and results came later, and had almost none. A separately run test found 16 bugs in them, and all took only plain use.

## Options

| Option | Why not |
|---|---|
| Mend each importer | That is how the older three got their guards, and the next kind would again start with none |
| Stage every kind, as lots and bidders are | A file of bids or results must answer for each row, and a sale has one staged import at a time. Bids would wait behind a catalogue |
| Check at the gateway | It cannot see edits or erasures without a read, and an edit between that read and the write would be undone |
| **One class in the ledger, and one test for all kinds** | Chosen |

`FileGate` resolves a row's lot and client, says whether a person is erased, weighs a cell, and refuses a file whose cells were written after its `based_on`. Calls, running orders, results and bids use it.
Lots and bidders still go through `Staging`, which uses the same `Respellings`, `Cells` and `Revisions`. Moving them would have changed how five frozen formats apply, and gained nothing that a user can see.

A ledger cannot tell which ids were numbers in a spreadsheet. Each reader now notes that as it reads a reference, and `FileMarks` carries it, with the sender's word on edits.
Everything is behind one predicate, `gatesFiles`.

**What keeps a new kind from going round it** is a test, and not the compiler. `FileGateApiTest` fails if a route takes a file and is not among its kinds.
For each kind it checks a dry run, the same file again, an old file after an edit, a stale `based_on`, respelt ids, placeholders and erasures. On the old code 14 of its 32 cases failed.

## Decisions

- **A telephone number's base lies among the bidder's cells,** and not the call's. It is a hash of a few digits, so an erasure must remove it, and that is where an erasure looks.
- **`based_on` is checked for each call, and not for the sale.** With one number for all calls, any clerk's booking would have refused a file that does not list it.
- **A running order is one cell, and an outdated one is refused.** Other outdated cells are passed over and counted. For a whole file that would look like success.
- **Results keep no cells for the buyer.** The lot's adjustments already say who has had it. A row is refused if its buyer is among them, from the offering that the row names onwards. So a buyer who was cancelled on lot 1 can still be named for 1-R.
- **A group of one lot is not always refused.** A client's only row may begin a group that a later file completes. It is refused if the client has other rows, or its name is a lot's. Only a long file's first part, which has all its rows, is asked.
- **Attributes get their bases late.** A new lot keeps one base for the whole list, as before, and `NamedCells` splits it when a save or a file first needs that. So lots from format 6 need no conversion.

## What failed

- Rows of results with no buyer were first listed under `refused`. That broke the API's schema, which promises a bidder and an amount, so they have a list of their own.

## Costs

A call that is booked or cancelled by hand writes one or two more small records, and counts as a revision. So does a running order. An online bid is untouched.

## Left

- A dry run of bids still judges each row alone. Playing the rows needs a copy of the working set that can be thrown away, which the ledger lacks. It was not attempted.
- A file of calls or results that 0.7.0 took, and that the new reader refuses, gets that refusal on a retry, and not its first answer.
- A call that was cancelled before format 7 left no mark, so an old file can book it again.
- A later file that raises a bid, and has no Plus One column, takes the plus one away.
- A platform's named buyer takes the room's lowest free paddle.

## Files as people save them

Each of the six kinds was written again in about 60 ways, such as with other separators, encodings, title rows and spellings of numbers, and sent to a real cluster as a dry run. None was misread, and each refusal's first message named its cause.

Platforms' help pages say little of the columns of their results. One lists unsold lots with a hammer of 0, beside "Lot Description", "Estimate From" and "Estimate To". Another marks the room's lots as a floor bidder's.
Those three headings refused the file, and "Floor" was taken as one buyer's id, which would have gathered unrelated lots on one invoice. The columns are now left out, and so are such rows. No real file of results could be had.
