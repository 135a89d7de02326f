# The room could not override a platform's bid that had no paddle

**Found by** a separately run test.

**How it showed.** The override got `already_leading`.

**Cause.** Two empty bidder ids were taken for one bidder.

**Fix.** The leader's platform is compared too.

**Cost.** None seen.

**Tests.** `TwinTest`, which fails with this fix taken out.
