# A voter that reported but never caught up was not replaced

**Found by** a reading of the placement rules, and shown in the simulator with a frozen disk.

**How it showed.** The shard ran on two replicas of three, beside a spare node, until an operator drained the third.

**Cause.** Only silence made a node lost, and only newcomers were watched for progress.

**Fix.** `Laggards` sets each voter the goal of what its shard has committed. One that is up and has not reached it in two minutes, proven and in touch with the owner, is
replaced by an ordinary move, and its node is given nothing for five minutes. A fixed limit on lag would have moved a distant follower of a busy shard for ever.

At first a moment without an owner wiped the goals, so a failover every two minutes kept a laggard for ever, as a separately run test of the operator's tools noticed. Now it only stops the clock
(`LaggardsTest`). A new owner of the directory still starts afresh, since none of this is logged.

**Cost.** A voter whose snapshot takes over two minutes is replaced though it would have finished. Without a spare node nothing can be done.

**Tests.** `LaggardTest`. It also has the case that an outside check suspected: two emptied replicas of five, and two others cut off 8 s later. There the repaired two do
count. That shard is small, and one whose snapshots take longer must wait for them. On real processes, with a few thousand bids in three sales, three rounds of that case (pausing the other two) stopped bids for 0.7 s at most.
