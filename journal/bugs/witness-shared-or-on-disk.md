# A witness was shared by containers, or trusted after a reboot

**Found by** two separate reviews. One ran three ledgers with their folders at one path, and the other read the code.

**How it showed.** Containers of one image overwrote each other's witness, so a crash counted as a reboot, and shards waited 25 s for a third node. Also,
`--witness` could name a folder on disk, which would be rolled back with the data and then speak for it.

**Cause.** Two of the witness's files were named by the data folder's path alone. Nothing checked that they had not outlived a reboot.

**Fix.** Those names include the node's. Each mark lies beside the kernel's boot id, and is forgotten if that has changed. Refusing any folder that is not a tmpfs
was the other option, but it would stop nodes that run today.

**Upgrading.** A new file begins as a copy of the old one, and a mark with no boot id is believed at its first reading. Otherwise every restart of a rolling upgrade
would count as a reboot. That trusts nothing that the old release would not have.

**What is left.** A system with no `/proc/sys/kernel/random/boot_id` still relies on the folder being in memory.

**Tests.** `NodeWitnessTest`.
