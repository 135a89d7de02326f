# Logs that an older build left unapplied

**Problem.** A ledger flushes its database only now and then, so after a crash the newest answers exist only as log
entries. If the node is then upgraded, new code applies entries whose receipts were given by old code.

The stored archives were thought to cover this. Counting showed 7 such entries in that of 0.1.0 and 39 in that of 0.2.0.
Their script logs one refused bid, one close and two interrupted imports there, and no case whose rules were changing.

**Chosen.** `cli/src/test/stored/write-unapplied` drives an old build through a day of such cases: standing maximums of
bidders who are then declined or limited, sellers who bid, files imported again, a pause, a freeze and a restart. It
records each bid's answer and what staff then read. Each archive is 53 KB, with over 210 entries unapplied.

Killing the node before it flushes would leave that to timing, and the day includes a restart. So the script puts back
the database from before the day began, which is what a crash leaves if no flush has finished.

`UnappliedLogIT` compares answers, not stored bytes, and lets a later build add fields. To check that it can fail, a
declined leader's maximum was made to stop defending its lot, with no regard to the shard's format. Both archives then
failed, on a receipt that was `outbid` at 220 and became `leading` at 110.

It has one ledger, so replicas of two versions never meet in it. `bench/upgrade` covers that, outside the test suite.

## Two builds in lockstep

**Problem.** Format 4 changed about 16,000 lines of the rules, the directory and their tests. Two archives of about 200 entries cannot show that every change asks for the shard's format, and neither can reading.

**Chosen.** [An experiment](../experiments/lockstep/README.md) patches both state machines of 0.4.0, so that each entry also goes to the present build in another class loader. It compares every answer and every row that either wrote, byte for byte.
The entries come from 0.4.0's own tests, fuzzer and simulator. The tests run once for each of formats 1, 2 and 3. That is about 6 million commands, and 500 seeds added 1.1 million, of which 61,000 were the directory's.

| Difference | Found by | Verdict |
|---|---|---|
| A live sale's lot with a negative end was refused with one more problem, about the opening of bidding. Refusals are stored, and count toward their sender's allowance | The fuzzer | Fixed. The new check had relied on an unset time being 0 |
| A sold re-offer that a booking withdrew took one more version, in logs from before `follow_lost_lots`. A method had been split, and its second half found the lot again, which folded a pause into it | Format 3's tests, run in formats 1 and 2 | Fixed |
| Two refusals of a booking no longer mention `--reoffer` | Tests | Expected. The option is gone, and the owner's answers are not stored |
| One row of a sender's allowance | A test that writes it behind the machine's back | Expected |

The directory never differed. Neither fault was a changed rule, so a search for missing branches would have found neither. Reads are not compared, since their answers have gained fields.

## The release checks of 0.5.0

**Problem.** The stored archives have one ledger, no backup but a small one, and only bids among their keys. Real processes of two releases met in the gate only without faults, and no test ran a client of 0.4.0.

**Chosen.** [Three drills](../testing/upgrade-drills/README.md) were written apart from the upgrade's code. `data` makes fresh data at each run, from about 3,000 random requests in ten sales of two houses.
It compares about 1,900 bids' answers to the byte, and 800 other keys and 1,000 reads field by field. It then trades on with the new build, kills it, and compares again.

Its first runs reported four differences. None was a fault, and the drill now allows for each.

| Difference | Cause |
|---|---|
| A file that 0.1.0 had imported was imported again under its key | That release ignored the key of a file, and made up its own |
| A bidder's list from 0.1.0 had gained a lot | Since 0.3.0, a lot that an adjustment or a recovery gives to a bidder is in their list |
| The editions of a cluster that 0.3.0 had restored jumped | Since format 3, an edition carries its epoch. It still only rises |
| A fair warning was gone after a restore | A restore pauses the sale, and a pause ends a warning |

The runs were made on three cores of a busy machine, so they give no times. Those in the last column ran side by side, just after format 4 was frozen.

| Check | Before the freeze | After it |
|---|---|---|
| `data` | 0.1.0, 0.3.0 and 0.4.0, each in all four ways. Only the differences above | One way for each release, with no difference |
| `roll` | Seven storms of 20,000 requests, and 4,766 other keys. No violation, unanswered bid or changed answer | The same, with storms of 8,000 and 3,939 keys |
| `clients` | The walk-through and both bidders passed | The same |
| The outside checker's `upgrade-11` | 70,197 requests amid sick gateways, and no miss | Not repeated |
| The pages of 0.4.0 and their browser tests, on the new servers | 104 of 106 passed. One met the refusal of an unknown column, and one a new title among a dry run's changes. The changelog has both | Not repeated |
| Lockstep with 0.4.0 | Not run | 6.5 million commands in formats 1 to 3, and 31,000 of the directory's, with 200 simulator seeds. Only the expected differences showed |

One run of `data` after the freeze stopped when `gavel up` found a killed ledger's port still in use. The machine's load was over 100, so the process was probably still exiting, but that was not shown. Its seed was then run again.
