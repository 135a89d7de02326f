# Stating the tax changed the other charges

**Found by** a separately run test.

**How it showed.** Ada had bid in a class that paid no fee, and had left it. A stated tax of 0 took her total from 124 to 170.

**Cause.** Every line was worked out afresh by her present class.

**Fix.** If the buyer and the hammer price stay, the other lines stay, and a stated premium is taxed beside them. The close and each adjustment record the class that was charged, so a new hammer price alone keeps it too.

**Cost.** A few bytes in each adjustment.

**Tests.** `TwinTest`, which fails with this fix taken out.
