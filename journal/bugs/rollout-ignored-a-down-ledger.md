# Kubernetes' rollout could delete one ledger while another was down

**Found by** a separately made review.

**How it showed.** It was found by reading, with the faults below. No kubelet has run any of it.

**Cause.** With `podManagementPolicy: Parallel`, a rolling update passes over a lower pod that is not ready ([96218](https://github.com/kubernetes/kubernetes/issues/96218)), and some versions ignore `minReadySeconds` ([119234](https://github.com/kubernetes/kubernetes/issues/119234)).

**Fix.** The StatefulSet is `OnDelete`, and the manual has a script that goes on only while the cluster is healthy.

| Also | Fix |
|---|---|
| The wait for DNS rested on `minReadySeconds`, which no drain heeds | The readiness probe begins after 35 s |
| `preStop` does not run at a machine's shutdown by default | The manual says to drain, or to set `shutdownGracePeriod` |
| A restore or a check had no `/tmp`, and a check shared the ledger's memory | An `emptyDir`, and a job for the check |
| Gateways had no way to get credentials for S3 | A service account, and an optional secret |
| Two ledgers could share a zone for good | `DoNotSchedule` |
| A machine's name with dots was outside a wildcard certificate | Only its first label is used |
| `time-sync.target` waits for nothing by itself | The manual says which service to enable. The unit does not pull one in, since that would never end without a time server |
| A ledger could start before its archive was mounted | `After=remote-fs.target`. `RequiresMountsFor=` would stop bids whenever the mount failed |
| `gavel-leave` lacked `ledger.env`, and hid its failure | It has both |

**Cost.** An upgrade needs the script. Machines need a zone's label.

**Tests.** `OperationsGuideTest.ledgersPodsAreReplacedOnlyWhileAllIsWell` and `theUnitThatLeavesHasTheLedgersVariablesAndHidesNoFailure`.
