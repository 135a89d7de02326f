# Two misleading messages at a ledger's start

**Found in** the logs of [restarts](../starting-fast.md).

- **"Waits to hear from ;".** The advice to start other nodes was given whenever the node had yet to finish asking, even if it awaited only a caller's copy of the directory. It is now given only with names.
  The test is `FormerMembersTest.aNodeThatAwaitsOnlyACallersCopyTellsNobodyToStartAnEmptyListOfNodes`.
- **SLF4J's warnings about replayed calls.** One preloading thread set logging up while another logged. The main thread now does that first. This is a race, and has no test.
