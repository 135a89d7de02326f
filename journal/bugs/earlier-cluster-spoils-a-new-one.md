# A node of an earlier cluster spoils a new one

**Found by** two separately run tests of the operator's tools. **Still open,** and no fix has been tried.

**How it shows.** A cluster is founded afresh with the secrets and addresses of an earlier one, a node of which still runs. The new one lists that node in shards that have no owner, and says
NOT SERVING even after the node is stopped. If the leftover node runs 0.3.0, a sale can answer 404 after a power cut. It does not show in every run.

**Likely cause,** from reading only. Clusters are told apart by their founding time, which an empty node does not have yet and 0.3.0 never states. Until then the old node's reports and its
copy of the directory are believed.

**What avoids it.** New secrets for a new cluster.

**Test.** `known-issues/earlier_cluster_spoils_a_new_one.py`, for the first form.
