# Starting nodes

## One way to start a node

`gavel up` could have built a `java` command line for each node. Then the flags that were measured locally and those
that a real machine gets would be two lists, and would drift. Instead `up` writes the options file that an operator would
write, and runs the launcher on it. JVM flags live once, in a file for each role. picocli's `@FILE` is the whole
configuration format: it costs no code, and a misspelt option is an error.

## Founding is not configuration

An empty folder must never start a new cluster unless told to, or a ledger that has lost its disk could found a second
history. The easy way to write `up` keeps the founders in each node's options, where they would be used again after just
such a loss. So `--found` goes only on the command line, and only until `cluster.json` records that the cluster has
served. That is recorded before the demo is created or `up` returns. An `up` that is interrupted earlier can be repeated,
but not with a different number of ledgers.

## A pid is not a process

`cluster.json` outlives a reboot, after which its pids belong to strangers. A recorded start time would tell them apart,
but it shifts when the wall clock is stepped. The command line does not: a process is the
node only if it names that node's options file. The same check reads an unreaped zombie as stopped. A killed process
loses its command line before it frees its ports, so the check for a busy port waits two seconds before it complains.

## The launcher's staleness check

The launcher compares source times with the built folder, in one `find` that stops at the first hit. My first version
rebuilt on every run: the assembly plugin gives the folder the time of its source, not of the build. It now compares with
`lib/`. A build deletes the old jars rather than overwriting them, because running nodes still load classes from them.
