# Encrypting backups

**Problem.** A backup was plain gzip. It holds every secret maximum, bidders' details and houses' webhook secrets, and it is the file that operators copy furthest from the cluster.
The danger in encrypting it is a backup that nobody can open on the one day that it is needed.

| The key comes from | Verdict, by reading |
|---|---|
| The `archive` secret | Old secrets files lack it, and a backup job's copy need not have it. The manual says to drop an old one after `--archive-days`, which would end every older backup |
| The `cluster` secret alone | A restore with the secrets lost, or a rehearsal with new ones, has always worked by `--digest`. It would not |
| A passphrase of its own | One more thing to lose, and every scheduled job would have to change |
| **A random key, kept under the `cluster` secret and again under the digest** | Chosen. Since 0.6.0 a restore has needed exactly one of those two, so every documented procedure still works |

The digest is the SHA-256 of the plain content, which has random ids and secrets in it, and it appears only inside the encrypted part. Whoever holds the `cluster` secret could take a backup anyway.
The signature stays, since someone with the digest can decrypt the file and alter it, and so does the check of the digest, which also proves the parts' order.

Each part is sealed as the archive's objects are, by the same class. Each has a key of its own, so cutting the file back when a replica breaks off reuses no nonce. Either copy of the key can be damaged with no loss.

**Cost.** The digest is now a secret, and a job's log that is stored beside its backups gives them away. An operator with neither the secret nor the digest could once ask the refusal for the digest, and now cannot restore.
0.7.0 cannot open the new files, so take the backup before an upgrade with the old command. `gavel archive --mend-from` gained `--digest`, since it needed no secret before.

## Speed

Speed was not measured at first, and [a separately run test found about 10 MB/s](bugs/encrypted-backups-were-slow.md).
The JDK uses the processor's AES instructions only in code from the optimising compiler, which short commands lack. That compiler also waits for thousands of calls, and a backup makes one for each photograph.

| The cipher alone, on 100 MB in parts of 500 KB, one run each | CPU to encrypt | To decrypt |
|---|---|---|
| The quick compiler, which `backup` had | 5.7 s | 6.1 s |
| Both compilers, which `restore` had | 2.7 s | 2.9 s |
| Both, with a thousandth of the threshold for all the JDK's ciphers | 1.0 s | 1.1 s |
| **The same for only the classes of GCM.** Chosen | 0.8 s | 0.8 s |

So the first guess, that the quick compiler was the whole cause, explained only half. Feeding the cipher small pieces was not tried. The flags leave alone the code that also seals the archive.

The commands were then run with 400 photographs of 500 KB of random bytes, alternately and three times each, on four cores of an overloaded machine. The figures are seconds of CPU, with the time on the clock in brackets.

| | Backup | Restore of the ledger, which reads the whole file | Backup of an almost empty cluster |
|---|---|---|---|
| Unencrypted gzip | 13.5 to 14.7 (13 to 21) | 4.5 (2.6 to 4.1) | 1.4 to 1.6 (1.1 to 2.0) |
| Encrypted | 37 to 43 (38 to 63) | 11.6 to 13.3 (9.5 to 15) | 1.9 to 2.0 (1.4 to 2.7) |
| Encrypted, with the flags | 7.7 to 8.8 (4.3 to 7.5) | 6.6 to 7.6 (3.0 to 6.5) | 3.1 to 3.9 (1.4 to 2.7) |

Those encrypted backups decrypted their photographs again to check them. Since they no longer do, one run on a quieter machine took 16.6 s of CPU without the flags and 5.3 s (3.2) with them. Its restore took 10.3 s and 5.7 s (2.9).

So a large backup is now quicker than before encryption, a restore takes about half as much CPU again, and a small backup costs 1 to 2 s more of CPU for the compiler.
`gavel archive` has the same flags, since it reads backups and sealed objects, but was not timed. Nor were `restore --photographs`, a backup of many sales, or a processor without AES instructions.
