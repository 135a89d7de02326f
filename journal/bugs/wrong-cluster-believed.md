# With no pin, a gateway believed whichever cluster answered

**Found by** separately run tests of restores.

**How it showed.** A backup was restored on each of three machines with `--replicas 1`, and they were started one at a time. A lot that the first had sold was shown unsold by the second. Folders from before a restore, put back in place, did the same.

**Cause.** A gateway has no memory, and the wrong cluster looks just like the right one. So the wrong one must not serve.

**Fix.** Two rules for ledgers, both of which a pin overrides, since a pin also tells the gateways.

- A restored node waits without limit while enough seeds are silent to hold another restore. It used to give them 8 s.
- Each ledger notes its clusters' ids beside its secrets. A folder of an earlier one is held.

**Cost.** A restore onto fewer machines needs the lost ones out of `--seed`, or the pin that the runbook asks for anyway. Going back to an old folder on purpose needs a pin too.

| Instead | Why not |
|---|---|
| Require a pin | Every cluster would stop at its upgrade until one was set |
| Have a gateway wait for most of its seeds | It would never start once most of those had been retired |
| Have a gateway note the id | Gateways are replaced often, and each would refuse a wanted restore |
| Hold any folder whose id is not the last one noted | A note that could not be written would hold the right folder |

**Tests.** `RestoreTest.aRestoreWaitsWhileItsSilentSeedsCouldHoldAnother` and `SoleFounderIT.theFolderOfItsEarlierClusterIsHeldUnlessThatIsPinned`.

**What remains, and why.** Whole machines from before a restore, with their notes, may wake while the restored cluster is down. They and a new gateway then hold the bytes that they would if there had been no restore, so only a pin can tell them.
`RestoreTest.aGatewayWithNoPinBelievesOldMachinesIfOnlyTheyAnswer` shows it. Folders of 0.4.0 have no id to note. That release's own programs can no longer replace a cluster, since 0.6.0 refuses their links.
