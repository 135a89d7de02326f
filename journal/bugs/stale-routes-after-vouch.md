# After a vouch, gateways answered 404 for ever for a sale that had been entered again

**Found by.** A separately run test of the operator's tools.

**How it showed.** A lost sale was entered again through one gateway, and landed in another shard. The other gateway went on
asking the old one.

**Cause.** A lane never forgot where a sale was.

**Fix.** It forgets every route when a shard's token shows a later epoch. Since a node with an old copy of the directory
could still mislead it, a sale in use is also located again every 5 s, with no request waiting.

**Cost.** One question every 5 s for each lane and busy sale.

**Test.** `LocatingTest.aNewEpochHasEverySaleLocatedAgain` and `aSaleThatIsInUseIsLocatedAgainNowAndThen`.

**Gateways of 0.3.0** have no way to forget a route, so they kept the bug until 0.5.0 [refused them](../previous-release-only.md).
Repeating the sale's `PUT` through that gateway also mends its route, as a run with that build showed.

No small fix on the ledgers' side was found, by reading that release's router. A route changes only with the answer to a question that the gateway has asked.

| The wrong shard could | Why not |
|---|---|
| Say that it is not the owner | The gateway then asks again about only the first sale that it used in that shard, and holds up the others meanwhile |
| Say that it is overloaded | Each bid that is turned away gives time back to the lots of that shard, which belong to other sales |
| Put a 503 in place of the 404 | That gateway's `PUT` needs the 404, so the route could no longer be mended. Watches would still be told that lots are missing |
| Pass the request on | The gateway would take the other shard's token for this one's, and could then refuse its real owner |
