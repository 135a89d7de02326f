# A second process at a stopped fellow's address does not stop

**Found by** a separately run test of the core. **Still open**; no fix was tried.

**How it shows.** A copy of the disk of the directory's owner is started, under the same name, at the address of a node that is down. It still ran after 30 s, in four runs of four.
In three, `gavel status` said NOT SERVING and suggested a vouch, while bids were taken. No receipt was lost.

**Cause,** by reading. It dials the fellow's address, reaches itself, and so has a link under the owner's name, down which it sends its reports. The status keeps the last
answer under each name.

**Test.** `known-issues/twin_of_owner_runs_on.py`.
