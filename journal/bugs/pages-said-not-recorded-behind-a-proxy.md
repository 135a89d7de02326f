# The pages said "not recorded" of a command that was done

**Found by** a separately run test of access and limits.

**How it showed.** A balancer answered a withdrawal that had been carried out with a 504 in JSON. The retries met no quorum, and the page said that
nothing was recorded.

**Cause.** Only silence and `outcome_unknown` left doubt. [The Java client](java-said-not-recorded-in-doubt.md) had been fixed alone. The upload of
a file had the same gap, and a last answer of 429 or `importing` hid any doubt.

**Fix.** Every 5xx leaves doubt but the six codes that say otherwise, and no passing answer hides it.

**Cost.** None.

**Tests.** `outbox.test.js`, and the browser's "nor does a proxy's timeout".
