# A receiver that was left on the old release took revoked tokens

**Found by** a separately run test of upgrades.

**How it showed.** Every ledger and gateway was upgraded, but not the bundled receiver. Format 5 began, the status was healthy, and the receiver went on showing the books to revoked staff.

**Cause.** It links as an operator's tool, so the agreement on a format did not wait for it. The ledgers then refused its link, and with it the list of revocations.

**Fix.** A tool of an older release that asks for revocations counts as an old gateway does. The format waits, and the status names "the accounts receiver".

**What is left.** A receiver that is down throughout the upgrade, and is then started on the old release, is still shut out. That program cannot be changed.

**Test.** `RevokingTest.aReceiverOfThePreviousReleaseHoldsTheUpgradeBackAsAGatewayDoes`.
