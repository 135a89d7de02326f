# A resend left out a house's earlier hand-overs

**Found by** a separately run test of houses' receivers.

**How it showed.** A house had once replaced its secret. Its books were lost, and resent in full. Every later restore then refused their export, and asked for a mark that existed nowhere.

**Cause.** Each `PUT` has its own hand-over, and the cluster's books keep them all. The resend repeated only the newest.

**Fix.** A resend gives each system every hand-over from `--since` on, by the rule that places its charges. The list comes from the directory, since a shard knows none that a lost history made. A recovery therefore records all of a lost system's hand-overs there.
Only a resend does this. If every `PUT` did, a new system behind an old URL would pass for the old one too.

**The same mistake elsewhere.** A resend to the cluster's receiver left out the hand-overs that a recovery had found, and those made after their address had become a former one. Both were seen in the code, and are now kept.

**Cost.** One call for each earlier `PUT`, from each shard, before the resent charges.

**Tests.** `HouseRecoveryIT.aSystemThatTookNoChargeIsNotTakenForALostOneAndAResendMakesThatOnesExportWhole` and `ReceiverSwitchTest.theHandOversOfLostAndFormerAddressesAreKeptForTheClustersResend`.
