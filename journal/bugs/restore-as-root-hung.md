# A restore from a folder hung in silence if root ran it

**Found by** following the runbook to the letter on [a deployed cluster](../installing.md).

**How it showed.** `gavel restore --archive /mnt/archive` sealed the lost cluster, printed "Loading its shards" and said no more. The status and the ledgers' logs said only that they were restoring.
We stopped it after 60 s, and a second try after 80 s.

**Cause.** The command wrote its claim as root, with mode 0600, so the ledgers could not read it. They retry a failing store for ten minutes, and logged nothing meanwhile.
Every test had run the command and the nodes as one user.

**Fix.** Before the seal, the command writes a file in the cluster's folder, and refuses unless that file and the folder have one owner. Comparing users' names would wrongly refuse on a
network file system that maps them. Letting root give its files away would have it follow links in a folder that another user controls. A restore also logs the first failure of each call to the store.

**Tests.** `ArchiveOwnerTest`.
