# Halving the gate

**Problem.** `.ci/run` took 26 to 28 minutes on 32 cores. [An earlier fix](steady-tests.md) had given each step with real processes the whole machine, so six
steps ran in turn, and mostly waited on clocks. On five busy cores, the unit and command tests took 610 s, the fault tests 692 s and the browser tests 422 s.

| Option | Verdict |
|---|---|
| Run everything at once, with the searches at a low priority | Not built again. It had starved real nodes before, and with the kernel's automatic groups a priority counts only within one session |
| Shorten the tests' waits, or run fewer seeds | Not built, since it loosens checks |
| **Give each step cores of its own, with `taskset`** | Chosen. A step cannot then take another's CPU. A machine with fewer cores runs the steps in turn |

The tree is built once and copied for each step. Maven took the copies' new paths for changes and compiled everything again, until its incremental
check was switched off there. The browser tests run in three parts, and the timed fault tests run beside the steps that leave the disk alone. The scripts for
known issues left the gate, since no result of theirs could fail it.

**Result.** In one run on 32 otherwise idle cores, the build took 20 s, the slowest step of the first phase 211 s, and that of the second 300 s: about nine minutes.

The first two runs each exposed a race in a test. A compaction that was meant to fail could do so before the last flush had returned, and so fail that too. A browser
test went to the view that it was already on, and the second drawing replaced the form that it had filled in.

In the third, the fault tests' clusters shared 11 cores, and a ledger fell silent for long enough that a command logged it, which failed a test. Those tests
have the whole machine again, in a third phase, which adds some minutes.

## Swapping planted classes crashed the JVM

The planted bugs were swapped in and out of one warm JVM by an agent. Once the owner had gained nested classes, one run ended in "attempted to change the class NestHost", and the next in a segmentation fault while the JVM
resolved a nest host. Each bug now gets its own class loader, on the quick compiler, and only the libraries and the generated messages are shared. The step then took 17 minutes of CPU on a busy machine.

## Steps that only compute share their cores

By 0.7.0 the gate took 24.6 minutes, and a new format's tests were still to come. The planted bugs had twelve cores for 430 s, and the seeds with corrections a stage of their own for 116 s.
Steps with no real nodes cannot be starved, so the planted bugs, the seeds and the models now share 22 cores. That stage took 474 s, which saved about 70.

I had expected more. The seeds and the models were done after 350 s, and the planted bugs then used few of the cores, since each bug loads and compiles its classes afresh, and most are caught in their first seeds. So four bugs are now searched at once.
The first arrangement also failed: it ran the packages' test after the lint, which cleans the tree.
