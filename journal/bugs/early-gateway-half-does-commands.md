# A gateway that was upgraded before the ledgers made replicas differ

**Found by** a separately run test of the upgrade from 0.4.0 to 0.5.0.

**How it showed.** A gateway died after the release was unpacked, and so came back on the new one. A sale that was saved through it as a draft took bids at the old owner, and lost their receipts once
an upgraded replica took over. A strike through it got 200, voided the lot and carried no bid over.

**Cause.** The guard against fields of a newer format was in the owner, and an old owner cannot know which fields will be new. It stored them unread. Replicas of the new release later obeyed them.
The manual gave an order of restarts, but a supervisor keeps no order.

**Fix.** The check is now also where the knowledge is. Each link's greeting names the peer's format. Before a gateway sends a command or a query, it skims the tags, and answers 503 `upgrading`
if the owner's release would skip a field. Bids are exempt, since their new fields may be dropped. A ledger does the same before it passes a revocation or a house's change to the directory.

Programs of 0.4.0 and earlier name no format, so they are refused at the handshake, with the step to take. That replaced the code that told 0.4.0 from 0.3.0 by their first messages.

| Other way | Why not |
|---|---|
| A new gateway refuses all links to old ledgers | One early restart would shut its bidders out |
| Judge by the shard's format in its heartbeats | The gateway may have heard none for the shard, and the link's greeting is always there |

**What it cannot mend.** A gateway of 0.5.0 beside a ledger of 0.4.0 is as it was, since neither can be changed. Finish that upgrade in the manual's order, or stop everything and go straight to 0.6.0.

**Cost.** One comparison for each call, and a skim of each command that is not a bid while its owner is older.

**Tests.** `CommandRoutingTest` has a command that is newer than its owner. `NettyNetworkTest` refuses a greeting without a format. `RollingUpgradeIT` upgrades one gateway first, and sends a command of format 5 through it after each later step.
