# Tests that could not fail

Three tests passed with the very fault that they were named for. Each fault was planted in a copy of the tree, and the
old and new tests run against it.

| Planted | Old test | Why | New test |
|---|---|---|---|
| No limit on a message or frame once a link is open | Passed | Nothing sent one | Fails |
| A stranger may send 1 MiB, not 2 KiB | Passed | `GET ` read as a length is 1.2 GB, so any limit would do | Fails |
| `server_time` is the gateway's own clock | Passed | The stand-in ledger shared that clock, and the bounds were 31 s wide | Fails |
| `violations`, `unanswered` and `bid_to_screen_pairs_never` are missing from the load's figures | Passed | Jackson's `path(...).asInt()` is 0 for a missing field | Fails |

The lesson is the same each time: the right answer was also the default one. The new tests sit one byte over each limit
with the clock stopped, put the ledger in 2077 and ask for the millisecond, and read figures with `required`.

The other Java tests were searched for `path` and `at`, for `asInt` and its kin, and for negative assertions, which pass
on anything empty. That found three more: a fuzz test that read a missing `status` as 0, and two that looked for a word's
absence in an answer that might have been an error. It was a search by reading, not a run of mutants.
