# Lots were sold while no gateway ran, or none could reach the owner

**Found by.** A separately run test that checked its record of clients' requests against the promises. The five-minute case
was a known limit.

**How it showed.** After SIGTERM to the only gateway, lots due in the next 1.5 s were sold. In a random run, lots closed for
6.5 s while stopping gateways accepted no connection. An owner that no gateway could reach sold its lots after five minutes.

**Cause.** The lowest of no watermarks was taken as the present. A stopping gateway counted as a way in until its last
moment. And since lanes linked only to nodes that they needed, a node could not tell silence from idleness, and guessed after
five minutes.

**Fix.** A lane says that it is leaving as soon as its gateway stops listening. An end becomes final only if some lane that
takes clients vouches for it. Lanes link to every node, so the five minutes are gone. See [evidence for an
end](../evidence-for-an-end.md).

**Cost.** No timed lot closes without a gateway. While gateways of 0.3.0 run, a node that none of them needs keeps its lots
open until one links to it.

**Test.** `FinalEndTest.noLotClosesOnceTheLastGatewayHasStoppedTakingClients`.
