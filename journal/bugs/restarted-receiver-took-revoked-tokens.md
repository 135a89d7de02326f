# A restarted receiver took revoked tokens

**Found by** a separately run test of revocations.

**How it showed.** With no `--ledger`, and no ledger up, a revoked admin read the books after the receiver's restart.

**Cause.** It waited 2.5 s for a ledger to announce itself, and then went on with an empty list.

**Fix.** The books record that a ledger has announced itself. Such a receiver answers staff with 503 from its start until it has read the list.

Always waiting would have locked staff out of a house's own receiver for good, since no ledger announces itself there. That one, and one with no `cluster` secret, still hear of no revocation.

**Test.** `RevocationIT.aReceiverThatIsToldOfNoLedgerHearsThemToo`.
