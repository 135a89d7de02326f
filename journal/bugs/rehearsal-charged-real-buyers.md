# A rehearsed restore charged real buyers

**Found by** a separately run test of 0.7.0, which then listed it as an assumption.

**How it showed.** A restore without `--call-houses` was given the real `--accounts` and secrets. A receiver that ignored `Gavel-Cluster` booked a lot that was sold for practice.

**Cause.** `RehearsalGuard` covered the URLs that came with the data, and not the one that the operator gave. Gavel cannot tell a spare receiver from the real one.

**Fix.** The cluster's own receiver is behind the guard too, for fences and checks as well as charges, since each carries a token that would shut the real cluster out. Three things lift it:

- The operator's word that this is no rehearsal.
- A receiver that answers as the bundled one, which itself serves only one cluster.
- `gavel restore --spare-accounts URL`. The restore records the URL, so a configuration file with the real one cannot stand in for it, as a switch on the ledgers could.

A cluster that an earlier release restored without the word may be real, and goes on charging its own receiver.

**Cost.** A real restore that leaves out `--call-houses`, against the manual, now settles nothing at a receiver of the operator's own until the ledgers are given that word. The status says so.

**Tests.** `RehearsalGuardTest`, and the simulator's `RehearsalTest`.
