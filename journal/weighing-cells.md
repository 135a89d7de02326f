# One merge for every cell

**Problem.** "An old cell does not undo newer work" had been built three times: for reserves, for bidders, and for declines. Every other
field of a lot had nothing, and nor had clients' bids. Each version also guessed when both the file and the sale had changed.

## The rule

It is a three-way merge. For each field the sale keeps the last file's cell, and the last eight cells that an edit by hand had replaced.

| The cell | Verdict |
|---|---|
| Equals the sale's value | Nothing to do |
| Equals the last cell | The edit stays, and the answer counts it |
| Is new, and the sale still has the last cell | It applies |
| Is new, and the sale has something else | In doubt |
| Is one that an edit once replaced | In doubt |

A doubt refuses the file, or for clients' bids the row. `edits=keep` and `edits=replace` settle doubts and nothing else. If `replace` also overrode the
second line, settling one cell would undo every other edit.

A column that the first file lacked has the blank as its base, so a later empty column does not clear what was typed. A lot or bidder with no base
at all takes its present values as one if staff have never written to it. Otherwise any difference is in doubt.

Three things are outside the rule on purpose. A new decline always applies, since holding it up would let the bidder bid. No file lifts staff's
decline. And a doubt about a closed lot leaves it alone, since nothing could change anyway.

A book may have many rows for one client and lot, so for bids [every amount is kept](bugs/second-row-restores-a-bid.md), and no row clears a doubt.

The cells belong to the goods, and [follow them to a new id](bugs/row-landed-on-a-swapped-lot.md).

## Why edits do not report

The obvious design marks a field as edited in each command that changes it. There are several such commands, and the next one would forget. An edit
shows by itself as a value that differs from the last cell. Lowering a maximum reports, because a client's bid may never have been in a file. A save of a lot
only supplies a base that no file has left.

## What was rejected

| Option | Why not |
|---|---|
| A new cell always wins, as it did | It may be from an older copy of the file. That is how a lowered reserve came back after an export was read |
| Apply a first file over typed values, and list them in the dry run | The command does not force a dry run, and one replaced consignor lets a seller bid |
| Keep the cells themselves | It doubles every description, and an erasure would have more to find. A number is kept as it is, and a text as 8 bytes of its SHA-256 |
| Keep them in the lot's record | That is rewritten at every bid |

## What it costs

One more record for each lot, bidder and placed bid. A program that changes values by hand and then by file must say which is to stand.
Older tests that did so now first check for the refusal or send `edits=replace`.

The rules of formats 3 and 4 stay in `ReserveCells` and `BidderFiles`, for their logs. What they stored seeds the bases.

## What it cannot see

Once a file has agreed with an edit, a later file with a value that none has had applies, even if it was written earlier.

## Data from before the merge

Guessing the bases of older data caused four more bugs: [blanks that had been cleared](bugs/old-file-fills-older-blanks.md), [a program's long list](bugs/file-undoes-a-long-list.md),
[a busy lot](bugs/busy-lot-refuses-a-raise.md) and [stored apostrophes](bugs/bid-file-misses-guarded-ids.md). Two of them struck new sales too, because nothing said whether a sale had any older data.
