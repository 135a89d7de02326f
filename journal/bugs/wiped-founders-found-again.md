# Several wiped founders founded an empty cluster

**Found by** a review of [the fix for a sole founder](wiped-founder-founds-again.md), which had left this case out.

**How it showed.** A cluster grew from three ledgers to four. All lost power, and the three founders were replaced by new machines with their first command lines. A lot with a confirmed bid then got 404.

**Cause.** `--found` was an order that whatever kept the command line gave again. A new machine cannot tell that from a first start.

**Fix.** `--found` now only names seeds. The order comes from a running command, and ends with its link. `gavel up` and `gavel prepare` give it as `gavel init` does, through `FoundingOrder`. The benchmarks and drills run `gavel init`.
Only a lone node with one replica on loopback still founds by itself.

| Instead | Why not |
|---|---|
| Go on founding if all founders are on loopback | Their notes are rarely lost with them there, and fewer scripts would break. But that is the very case that showed the bug |
| An option that expires | It is a second way to found, and a script that computes the time gives the order again |

**Cost.** A script that founds with `--found` must run `gavel init` after it. The benchmarks that were changed for that have not been run since.

**Test.** `InitIT.severalFoundersFoundOnlyAtAnOperatorsCommand`, which failed before. An operator who runs `gavel init` on such machines [still founds anew](../what-waiting-cannot-fix.md).
