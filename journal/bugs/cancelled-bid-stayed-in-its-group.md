# A cancelled bid stayed in its either/or group

**Found by** a separately run test of the pages.

**How it showed.** A lamp joined the chairs by mistake. Its bid was cancelled and entered again as a plain one, and was still dropped at the opening.

**Cause.** Only ending a whole group took a lot out of it.

**Fix.** When staff cancel a client's only bid on a lot, that takes the lot out, and a group that this empties ends. At first [her own cancellation did too](lowered-either-or-bid-bought-both.md).

**Cost.** A bid that is cancelled to enter a lower one must name its group again.

**Tests.** `TwinTest`, which fails with this fix taken out.
