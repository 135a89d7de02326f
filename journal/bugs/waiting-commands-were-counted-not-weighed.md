# Commands that waited for a strike or a past sale were counted, and not weighed

**Found by** a separately run review of the design.

**How it showed.** In the simulator, an owner kept all of 10,000 commands of 3 KB while their past sale's store was down. Each shard could do that, and each striking sale could keep 50,000, or 200 MB. A ledger's heap has 640 MB.

**Cause.** Both lists had a limit on their length. Only commands of 4 KiB or more stay in a budget of bytes until they are answered.

**Fix.** Both take from one room of 32 MiB on the node, of which a sale may have four fifths. That holds over 50,000 ordinary bids. A command that finds no room is answered as one that found the list full.

**Cost.** Two sales that strike at once under such crowds share what each had alone.

**Tests.** `RevivalBudgetTest.commandsThatWaitForASaleAreBoundedInBytes`, and `CommandQueueTest` for the room. No test fills it behind a strike.
