# Several wiped founders founded an empty cluster

**Found by** a review of [the fix for a sole founder](wiped-founder-founds-again.md), which had left this case out. **Fixed beyond loopback.**

**How it showed.** A cluster grew from three ledgers to four. All lost power, and the three founders were replaced by new machines with their first command lines. A lot with a confirmed bid then got 404.

**Cause.** `--found` was an order that whatever kept the command line gave again. A new machine cannot tell that from a first start.

**Fix.** Beyond loopback, `--found` now only names seeds. The order comes from a running command, and ends with its link. `gavel up` and `gavel prepare` give it as `gavel init` does, through `FoundingOrder`. The benchmarks and drills run `gavel init`.
Founders that are all on loopback still found by themselves, unless their notes name a peer that is silent or in a cluster. Such a cluster is all on one machine, so no loss of a machine takes the notes and leaves a member.

| Instead | Why not |
|---|---|
| Wait on loopback too | Built first, and it ended the script's case. But it broke every trial and test script that follows the manual of 0.5.0, to guard against notes that are deleted by hand |
| An option that expires | It is a second way to found, and a script that computes the time gives the order again |

**Cost.** A script that founds beyond loopback with `--found` must run `gavel init` after it. The benchmarks that were changed for that have not been run since.

**Test.** `InitIT.severalFoundersBeyondLoopbackFoundOnlyAtAnOperatorsCommand`. Its first form, on loopback, was seen to fail before.

**What remains.** `gavel init` on such machines [still founds anew](../what-waiting-cannot-fix.md). So does `--found` on loopback if the notes are deleted too, as `testing/known-issues/wiped_founders_found_again.py` shows.
