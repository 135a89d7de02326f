# `gavel vouch --no-old-disks` reported success for waits that it cannot end

**Found by** reading, in a separately run test of the core.

**How it showed.** A founder that waits for its seeds, or a lone node after a reboot, was told that its shards would go on. Nothing changed.

**Cause.** The command asked only whether any node was waiting, and not for what.

**Fix.** It refuses unless some node's advice names this option, and points to `gavel status`, which says what would help. It costs nothing. The advice is matched as text, since
every build that can wait in this way already sends it.

**Test.** `InitIT` gives the word to a waiting founder.
