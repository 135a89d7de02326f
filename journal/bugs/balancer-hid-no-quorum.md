# Behind the bundled balancer, a bid with no quorum got no error

**Found by** a separately run test.

**How it showed.** Two of three ledgers were killed. HAProxy closed the connections of 10 of 10 bids without a byte, although either gateway would have answered `no_quorum`.

**Cause.** With no quorum every gateway fails `/readyz`, and `deploy/haproxy.cfg` then had no server.

**Fix.** It lists the gateways again as unchecked backups, which it uses only while none is ready. When one is ready again it closes the backups' connections, so that nobody stays on a gateway that is still cut off.

**Not chosen.** A second backend that checks `/healthz` would pass over dead machines. But HAProxy closes backups' connections only within one backend. Passing `/readyz` with no quorum would keep clients on a gateway that alone is cut off.

**Cost.** Operators list each gateway twice. Clients that connected during the fault connect again after it.

**What remains,** from reading. If a gateway's machine is silent too, a connection that tries it first waits 4 s. A Kubernetes Service drops unready pods, and its balancer was not tried.

**Test.** `OperationsGuideTest.theBalancerFallsBackOnEveryGatewayWhileNoneIsReady` reads the file, since the gate has no HAProxy.
In one run with HAProxy 2.6, 10 of 10 bids got `no_quorum`, the pages loaded, and a kept connection was closed after the quorum returned.
