# A restore lost a sale's confirmed decline or erasure

**Found by** reading, beside [the same fault in a house's bars](restore-lost-a-confirmed-bar.md).

**How it showed.** A clerk declined a bidder, or cleared their name, while the archive's store was down, and was answered 200. A restore would have let the bidder in again, or brought the name back.

**Cause.** These are commands of a sale, which were all answered at their commit, like bids.

**Fix.** The owner holds the answer until the entry is archived, and says `outcome_unknown` before the gateway would give up. The command acts at once, and gives its credit back at once, so no bid waits.
A retry waits for the first entry only, or a slow store would never confirm it.

A file's last step has no rows, so the owner notes which imports have withdrawn nothing. One whose rows it has not all seen, as after a failover, waits.
Approvals do not wait: a front desk must go on while the store is down, and losing one lets nobody in.

| Option | Why not |
|---|---|
| Hold every answer to staff | No hammer would be confirmed while the store is down |
| Let the gateway mark the command | A new field would be refused during an upgrade |

**What went wrong first.** A separately run test sent a declining file while the store was down, and waited over half a minute. The gateway took the answer for overload, and repeated the step 20 times. It now passes the answer on.

**Cost.** About a quarter of a second on these answers, and 503 while the store is down. The owner decodes each staff command once more.

**What is left.** Other edits, such as a lowered limit, are lost with the archive's last moments as receipts are.

**Tests.** `ArchivedDeclineTest` and `LongImportApiTest.aFileThatWaitsForTheArchiveIsAnsweredWithoutRetries`.
