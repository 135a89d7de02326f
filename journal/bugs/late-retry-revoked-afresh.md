# A late retry of a revocation revoked afresh

**Found by** reading, when [revoking everyone](revocations-filled-a-disk.md) was built.

**How it showed.** A program repeated a revocation under its key after everyone had been revoked. It got a new date, which ended the tokens that had been issued since. A late retry of an earlier revocation of everyone ended them all.

**Cause.** A revocation of everyone deletes those that it supersedes, and their keys went with them.

**Fix.** From format 7 it keeps a digest and the date of the last 1,000 requests that it or its predecessors deleted. A retry gets its first answer from those, once the revocation that stands for it has spread.

| Option | Verdict |
|---|---|
| Keep the deleted rows, unlisted | The owner answers from its copy, which may never have had them, and a restore carries only facts |
| Keep every key for a day | A house can make 20,000 between two revocations of everyone, as often as it likes |
| Digests in the fact of everyone | Chosen. It reaches every copy, backup and restore as it is |

**Cost.** That fact grows to about 20 KB. A key from before the last 1,000 is still forgotten, and a superseded key with another body counts as a new request.

**Tests.** `RevokingTest.aRetryAfterRevocationsOfEveryoneGetsItsFirstAnswer` and `onlyTheNewestSupersededKeysAreKept`.
