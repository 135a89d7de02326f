# Encrypted backups ran at about 10 MB a second

**Found by** a separately run test.

**How it showed.** A backup with 200 MB of photographs took 22 s of CPU, and its restore 21 s.

**Cause.** AES-GCM ran as plain Java. `backup` had only the quick compiler, and in `restore` the optimising one waited for more calls than there were photographs.

**Fix.** `backup`, `restore` and `archive` add `jvm/encrypting.args`, which sends the cipher to the optimising compiler at once. [The options and timings](../encrypting-backups.md#speed) are with the design.

**Cost.** A small backup takes 1 to 2 s more of CPU, on the compiler's threads.

**Test.** `EncryptingFlagsIT` checks that the three commands run with the flags. No test times them.
