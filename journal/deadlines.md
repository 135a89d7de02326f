# Times that depend on each other

**The problem.** The ledger, the router and the clients have well over a hundred time constants. Many were right only because of
another, and only a comment said so: "A node beats every 200 ms", or "An owner gives a lane up after 1.5 s". The 2 s gap was written
in the rules and again for leases, the simulator had its own copy of a link's timeout, and four modules each knew that an epoch is
a count's high 32 bits. Changing one copy would have compiled.

| Option | Why or why not |
|---|---|
| Move every time into one class | A log's rate limit would stand beside the deadlines that promises rest on, far from its only user |
| Leave them, and compare them in a test | Private constants would have to be opened, and each change would still be made in several files |
| **Move those that depend on another, and derive them** | Chosen. `Deadlines` chooses a few times and computes the rest. A constant that depends on nothing stays with its user |

A formula such as `RELAY = SECOND_LINK + BEAT` was fitted to the value that the constant already had. It keeps the order when a chosen
time changes, but nothing has measured that the ratio is the best one. The ladders state what must hold.

The clients cannot use the servers' code: the pages have no build step, and the load tool judges the servers through the Java client.
Each client repeats four deadlines, in `Waits` and `waits.js`, and derives its waits from them. `WaitsTest` fails if a copy differs. The
pages pay for this with one more small file.

The archive, joining and stopping were added later. Stopping was spread over seven classes in two modules, and only a comment added it up:
5 s of draining, 15 s of shedding and 9 s of grace must fit in Kubernetes' 30 s. That sum is now asserted, as is the longest drain's.

**A trap.** The ladders are checked when the class is initialised, but the compiler copies constants into their users, so reading one
initialises nothing. `DeadlinesTest` therefore initialises the class itself.

**The check.** No value was meant to change. The full traces of simulator seeds 3, 7 and 11, which have 42,830 lines, were the same
byte for byte before and after.
