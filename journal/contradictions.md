# Where the manual of 0.5.0 contradicted itself

A separate reading listed all that the manual promised, and found 27 places where two pages disagreed, or one promised less than the project set out to do.
Each was checked against the code and the manual of 0.6.0.

## Less than the aim

| The aim | What the manual says | Outcome |
|---|---|---|
| One close and one settlement | A recovery can replace a close or open a lot again, and settlements can wait | Stands. It takes the loss of most disks, after which the books may be the only record of a close. Waiting is what keeps a charge from being made twice |
| Receipts survive any minority | Not a machine restored with its memory, nor most former members on old disks | Narrowed, and [still](bugs/restored-with-its-memory.md) [open](bugs/old-disks-of-moved-shard.md) |
| A bid is refused without a quorum | It may get `outcome_unknown`, and be recorded | Stands. An owner that has sent an entry cannot know whether a silent replica has it, so a plain refusal could be false |
| A price only moves forward | After a strike, "lot 1" shows a lower price | Stands. That is the lot 1-R, with its own versions, under the old number. No lot's price falls |
| Scale | No figures in the users' pages | [Performance](../docs/performance.md) and [Sizing](../docs/sizing.md) have them. A screen's lag is measured, and not promised |

## The code was wrong

| One page | Another | Outcome |
|---|---|---|
| No charge is booked in two places | A second `PUT` sent pending settlements to the new address | Mended. They stay with the former system until the house says that it is replaced |
| A revocation holds within 5 s | Not at a gateway that is cut off, or a receiver without `--ledger` | Mended. It is confirmed only once the sales' ledgers have it, and the receiver asks the ledgers that call it. [One case](bugs/revoked-behind-a-cut.md) of a cut is open |
| A sick gateway delays only the sales in which it has bidders, outside its cell | A guest's lease covers its whole shard | Its lag, and the gap when its lease expires, do reach the shard's other sales. The lease is what protects a first bid in one of those, so narrowing it would lose bids. The code was not changed, and the page now promises less |

## The code was right, and a page left something out

| One page | Another | What is true, and now said |
|---|---|---|
| A lot closes once | A release can withdraw a sold lot | Only after a recovery whose books disagree. The promises had that exception, and the rules now link to it |
| Bids count until the end | One from 100 ms after it can count | The rule applies to a bid's date, whose error the promises give |
| Retry any bid with no receipt and no 409 | Do not retry after 400, 403, 404, 413 or `too_many_keys` | Such a retry is safe, but cannot pass |
| Any answer comes within 3 s | A feed waits 60 s, and an overloaded machine longer than 3 | A feed waits only if asked to. The promise stands, and missing it under overload is a known issue |
| Nobody pays a rise that came after their bid | A bid that says nothing accepts the charges in force | Gavel cannot know when such a bid was made. It counts from when it is read |
| A lot that a bid would buy cannot be passed | "End sale" passes lots with bids | The first is the rostrum's rule. The second concerns lots that were never offered, and its dialog says so |
| Clerks correct "before the hammer" | A clerk can re-offer a hammered, passed or withdrawn lot | They correct goods that are not sold. An adjustment needs an admin |
| One spare node lets a cell of four rebuild | Nothing is rebuilt if over a fifth vanish | `Placement` never takes one missing node for an outage |
| A vouched shard awaits the bookings | With an archive it needs none | The second is an exception to the first |
| A node writes to only three places | It also writes `jvm/` and its notes | It writes its notes, and `jvm/` only if nobody has prepared it |
| All that `gavel` writes is private | Root prepares for another user | The launcher makes `jvm/` readable on purpose |
| `/metrics` needs a token | Not on loopback | On loopback it needs one with `--plain-http` |
| Only pages, watching and checks need no token | Nor does the list of gateways | Nor do signing in and public reads |
| A gateway that turns bids away no longer holds up every close | An overloaded lane delays every sale | It does so until it loses its lease |
| 36 gateways with no cells | Divide a cluster beyond about 24 | The 36 is arithmetic. Such a cluster should be divided |

## No longer, or never, at odds

| One page | Another | Why not |
|---|---|---|
| Every port beyond loopback has TLS | `--plain-http` | The first is the default, and the second an operator's choice behind a balancer that ends TLS |
| A gap moves all of a sale's lots alike | A short gap's row names only the lots that were due | `Clocks` shifts the whole sale since format 4. The row now says so |
| A restore from the archive needs no bookings | It does in some cases | The first is the changelog of 0.5.0. [The archive](../docs/archive.md) lists each case, and the command refuses them by name |
| Bids never wait for the archive | After a power cut a shard waits for its store | The page already has that exception, without which old disks could give false receipts |
