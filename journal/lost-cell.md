# Losing a cell

## The problem

A separately run test of 0.6.0 destroyed one of two cells. `gavel vouch` refused, since it planned only for shards that some answering node held, and `gavel restore` knew only whole clusters.
So the healthy cell had to be stopped, emptied and restored too, which took 47 to 81 s with almost no data and paused every sale. If the lost cell had the directory, new sales and revocations got 503 meanwhile.

## The directory

[Cells](cells.md) had put the directory in one cell on purpose. That was right about power cuts and wrong about the loss of a site.

| Option | Verdict |
|---|---|
| A minority of its replicas in each cell | Chosen, when the cells allow it. It is an ordinary move, and no rule of consensus changes |
| With two cells, two replicas in one and one in the other | Losing the first still stops it. No choice of quorums helps: each cell cannot tell the other's loss from a cut, so at most one may go on alone. It stays whole, and one node in a third cell is the remedy |
| The archive as the third vote | Every change of the directory would wait for the store, and a cluster need not have one. Not built |
| A standby that takes over from its copy | That is a vouch with no operator, and loses confirmed revocations. Not built |

- **A lost cell still counts as a cell.** Otherwise three cells less one would gather the directory into a single cell, just when that is worst.
- **An old disk may say that the directory is still in its cell.** A power cut's wait leaves out other cells, so one rolled-back member and two former ones could have formed a second directory. A copy that knows three cells now waits for all of them, unless the archive shows it to be current.
  A copy that knows only two does not, so a cluster of two cells waits no more than before. If a third has joined since, only the seeds and the node's notes show that, as for any node that a copy lacks.
- **The price:** two dead machines in different cells can stop new sales, and cells are no longer wholly free to restart side by side. `gavel restart` takes one of the directory's nodes at a time.
- **A revocation cannot be confirmed for a house that has sales in the lost cell.** That cell may be only cut off and still be honouring the token. It holds everywhere else at once, and the empty replacements confirm it. The 503 says so, and names the silent ledgers.
  To confirm sooner is impossible. The rest of the cluster, and the store, see the same whether the cell is dead or cut off from both, and the cell sees the same whether it is cut off or they are dead. A cell goes on without the directory, as it did in 0.6.0.
  So a confirmation within 5 s either is false in the cut-off cell, or needs every cell to refuse all tokens 5 s after it loses the directory. A 202 would be read as a confirmation by existing programs.

Spreading shifted the timing of `CrowdsTest`, which then failed. Without spreading it failed too, for three of eight moments at which the crowd could begin: the first list named few lenders, which were overfilled before the next.
My first guess was to disbelieve a light cell's forecast, and that still failed three of eight. A crowd of over a quarter of its cell's capacity now opens every lender, which passes all eight.

## The shards

A vouch already took what its survivors lacked from the archive, fenced the lost owners, began an epoch and compared the books. A lost cell is that with no survivor. So the only new step is that an empty replacement may load from the archive, which the waiver allows by naming it.
The consensus module did not change.

| Where the shards go | Verdict |
|---|---|
| Empty nodes with the old names and cell, at any address | Chosen. The archived log already names them as its members, so no membership is forced. Two runs of the command cannot make two groups. A shard keeps its cell, and so its place in the world, and the old machines meet the guards against a second process under one name |
| Running nodes of another cell | It needs no new processes. But it forces members into the log, needs a claim against a rival run, ends "a shard never leaves its cell", on which the wait after a power cut rests, and doubles the survivors' load. Not built. Replacements can be started on those machines instead |

### A cell that is only cut off

Its own gateways go on taking bids, and every receipt since the archive's end would be given up for nothing. A whole restore asks through the store whether any node is at work, but here the healthy cells would answer.

| Option | Verdict |
|---|---|
| Fence first, and then read | [Tried before](archive.md#a-vouch): a command that dies leaves a live shard that can never settle |
| Each replacement waits for its own shard's archive to stand still | My first plan. The idle shards of a live cell would be given up while the busy ones refused |
| The command waits until all have stood still for 12 s | Chosen. An owner with open lots writes every 10 s. Until then no term has risen and nothing is written, so a refusal leaves no trace, and the archive's ends are printed before anything can be interrupted. It takes the place of the vouch's wait of 10 s |

No charge rests on that watch. `lost-shard.pml` lets the old owner run at any moment, and the command die at any step: a shard whose hold has ended has every close that the old owner ever settles, in 3,436 states.
Comparing before the fence, not comparing, or listing before the write each lose one.

**The fence had a hole.** An owner that read it became unproven, which ended the quorum of the two lost nodes that a vouch had so far been tested with. All three readmitted each other instead, and took turns to serve:
terms had reached 13 to 16 after 5 s in the simulator, with receipts in each gap, though no settlement. Such a replica now ignores every message below the fence, so the second owner to read it is the last.

A cell that has lost the store too cannot be seen or stopped. It gives receipts that the cluster will never have, and settles nothing.

## Measured

`testing/recovery-drills/lost_cell.py`, with two cells of three ledgers on four shared cores, six small sales at five bids a second each, and a folder as the archive. One run of each, so the times are only a guide.

| | With a ledger in a third cell. East freezes, and wakes afterwards | With none. East is destroyed, with the directory |
|---|---|---|
| A revocation is confirmed | 0.9 s | After the restore |
| A sale is made, first tried at 2.5 s | 2.6 s | After the restore |
| The command | 15.3 s | 15.8 s |
| From the loss until every resumed sale has a receipt | 23.7 s | 17.8 s |
| Longest time between receipts in the other cell, with 0.2 s between bids | 0.29 s | 0.66 s, as its shards enter the directory's epoch |
| Receipts lost, all after the printed times | 2 of 216 | 1 of 139 |
| Lots booked twice | None | None |

The woken ledgers stopped by themselves. The watch is 12 s of the command, and loading adds [what a whole restore takes](archive.md#at-full-size) for those shards, so a large cell will miss 60 s.
A sale that is created within about 2 s of the loss may still be placed in the lost cell, and then waits for it.

## What remains

- The command does not resume the sales. They may lack receipts, so that is for their staff.
- It cannot list the lost receipts, since only the lost disks knew of them. It gives each shard's last archived time.
- One shard with no snapshot in the archive, or a damaged one, stops the whole command.
- In mid-upgrade it refuses until every running node is of its own release, like any vouch.
- The simulator's random seeds have at most two cells, and never lose a whole one. `LostCellTest` and `SpreadDirectoryTest` are scripted.
