# After `staff` was revoked, `gavel up` stopped the cluster

**Found by** a separately run test of the operator's tools.

**How it showed.** Every later `up` failed with "cannot set up the demo", and stopped the nodes that it had started.

**Cause.** The token in `cluster.json` was kept for as long as its signature and expiry were good. And any refusal of the demo was fatal.

**Fix.** `up` and `restart` try the token on the running cluster, and replace it on a 401. That also covers a `token` secret that has been replaced. A demo that is refused is only reported.

**Tests.** `EverydayCommandsIT`.
