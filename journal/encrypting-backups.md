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
0.7.0 cannot open the new files, so take the backup before an upgrade with the old command. `gavel archive --mend-from` gained `--digest`, since it needed no secret before. Speed was not measured.
