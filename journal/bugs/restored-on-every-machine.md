# A restore that was run on every machine made several clusters with one token

**Found by** a separately run test of the operator's tools. **Partly fixed.**

**How it showed.** Against the runbook, each ledger machine restores its own copy of the file, and staff resume before the status is healthy. Each node owns every shard alone. A lot was sold on one, and again on another.

**Cause.** Nothing told two restores of one epoch apart.

**Fixed.** The receiver now [confirms only one of them](old-books-confirmed-twice.md). The others stay held and sell nothing, and the status names the clash.

**Still open.** The nodes do not tell each other apart, so a held one can show a sold lot unsold. On two machines, a node was also seen to stop on a broken Raft invariant. The restore's id would have to travel in the nodes' pulses; that has not been tried.

**Test.** `known-issues/restored_on_every_machine.py`.
