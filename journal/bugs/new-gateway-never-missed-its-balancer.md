# A new gateway never missed its balancer

**Found by** a separately run test, with HAProxy and the bundled settings.

**How it showed.** One of two gateways was restarted, and HAProxy was killed 6 s later. That gateway stayed a way in. A lot that was due 20 s into the outage sold at 5, and a bid of 500, retried all the while, got `closed`.

**Cause.** Checks counted as a balancer's only after five of them and 10 s, for fear that they were a person's. When they ended sooner, there was never anything to miss. Yet one check or client was enough to make the gateway a way in.

**Fix.** A gateway watches from the first check, and [expects one a second](../learning-a-balancers-checks.md) until it has seen a gap.

**Cost.** Behind a balancer that checks less often than every 3 s, a new gateway takes it for dead once, until the second check or a client, and logs a warning.
If no balancer checks the `--checks` port and a person does, lots can stay open until clients have kept coming for 35 s.

**Test.** `BalancerChecksTest.aBalancerThatDiesSoonAfterItsFirstCheckIsMissed`. It replaces `briefOrRareChecksAreNoBalancers`, which required the bug.
