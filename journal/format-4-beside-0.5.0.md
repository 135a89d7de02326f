# Reading every change for its effect on format 4

Replicas of 0.5.0 and 0.6.0 apply the same entries during an upgrade. `FrozenFormatTest` replays recorded logs, but only what those happen to contain.
So each change since 0.5.0 to the code that applies entries, in the auction rules and the directory, was read for whether it can alter a stored row or an answer at format 4. None was found that can.

A change is safe in one of five ways. The last three are easy to break, since no test of the format stands beside them.

| Guard | Examples |
|---|---|
| It asks `Rules` or `DirectoryRules` | Most |
| It follows a stored mark that only format 5 sets | A strike's `replays_the_room`, a sale's `paused_by_staff`, `strike_held_through` and `ends_told_through`, a lot's `cut_bidders` and `replays_at_reopening`, a house's `earlier_moves_at`, a gap's `skips_empty_shift`, a row's cells |
| It follows a command's field of 1500 or more, which `Formats.read` hides at format 4 | `carry_on`, `client_saw`, `house_receiver`, a list's `basis`, a booking's `address_given_at` |
| Only the owner holds it back. A replica would obey it in any format | A batch's `sale_lags_ms` and `uncommitted_ms`, and the directory's `stage` |
| It is never reached from an entry | `Clearance`, and `PendingSettlements.hasCancellationOf` |

These looked like differences, and are not:

- `Moves.walk` now shows a lowered reserve to its visitor in every format. A replay ignores it without its mark.
- `CatalogueFiles.next` now skips the id itself. Format 4 asks only for ids that the sale lacks.
- `Installer` remembers a row by its bidder, and no longer by its listing. Every row with a listing has a bidder.
- `Houses` saves a house where it used to skip that. The bytes are the same.
- A pause, a save, a file and a re-offer's group are judged by `Shard.askedAt` or `movableAfter` in every format. At format 4 both are the entry's stamp, and no end is final beyond that.
- `Staging.isOverdue` now looks at a new lot's end first. The first end that is due is never after that one.
- `Settlements.wasOverruled` knows a re-offer by an answer that names another lot. At format 4 every re-offer's answer does, and no other command's.
