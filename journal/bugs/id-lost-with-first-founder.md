# Gateways kept a cluster id that was lost with the first founder's disk

**Found by** one seed in 1,500, once [seeds drew their gateways](../many-gateways-in-the-simulator.md) and so took other courses. No release had it.

**How it showed.** The ledgers formed a healthy cluster, and no gateway ever linked to it.

**Cause.** The first founder drew the [id](../cluster-id.md), and the gateways learnt it. That founder lost its disk before another voter had
the id, and so drew a new one. A process never changes its id. An empty ledger node that was no voter could take the first id too, and save it.

**Fix.** Until the directory has its policy, which takes a quorum, only the founding's voters take its id. A command still does, so that
`gavel status` can show a founding that is stuck. Letting a gateway change its id was not tried, since that would also let it wander to another history.

**Test.** `FoundingTest.nobodyIsLeftWithAnIdThatWasLostWithTheFirstFoundersDisk`, which fails without the fix.
