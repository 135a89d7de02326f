# A backup was not encrypted

**Found by** reading. The manual said so.

**How it showed.** `gunzip` showed maximums, bidders' details and webhook secrets.

**Cause.** Backups are older than the archive's encryption, and were only signed.

**Fix and cost.** See [Encrypting backups](../encrypting-backups.md). Earlier backups open as before.

**Tests.** `BackupFileTest`. `FileFuzzTest` and `UnappliedLogIT` restore plain ones.
