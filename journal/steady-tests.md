# Taking chance out of the tests

**Problem.** `.ci/run` failed three times running on code that had just passed it, each time in different tests. It ran six lines of
steps side by side, two of them searches that fill every core. In the last such run the gateway's tests took 111 s.

| Option | Verdict |
|---|---|
| Retry a failed test, or raise its limits | Not built. Either would have hidden the real faults below |
| Lower the searches' priority | Already in place, and not enough: the other four lines still starved each other |
| **Run each step with real processes alone** | Chosen. It removes the usual cause of starvation, but not a host that stalls |
| **Give scripted tests a clock that they advance** | Chosen. It also lets them assert exact times |
| Run whole clusters on virtual time | That is the simulator. Tests of real processes keep [some real limits](../docs/testing.md#a-verdict-that-can-be-repeated) |

Waiting for a failure by chance is slow, so [`stall.py`](../experiments/stalled-tests) freezes a whole run at seeded moments. Below,
"1.2/2" is a freeze of 1.2 s about every 2 s. Pinning a run to one or two cores found other faults than freezing did.

## A copy is not a retry

`takesARefusalAsFinal` counted two requests. The client sends a copy of a bid that has had no answer for 700 ms, and the scripted
gateway had been slower than that. The client was right. Under 1.2/0.3 with seeds 1 to 8, the old test failed four times, and on a
clock that the test advances it failed none. The copy's own test now checks that it leaves at exactly 700 ms.

## The crowd that blamed the gateway

The bystander's test failed in three runs of four on two cores, two of two on one, and two of five on six cores under 1.2/5. In none
did a bystander's bid lack its receipt. What failed was the check of the crowd: on two cores, up to thousands of its attempts were recorded as
having met 5 s of silence, mostly copies on new HTTP connections.

**The wrong guess** was a saturated gateway whose accept queue was filling, as [had happened before](long-outages.md#a-gateway-accepted-one-connection-a-turn).
Letting a long turn accept four times as many changed nothing. A probe then showed turns of at most 0.55 s, and a queue of at most 842.
So the worker was made to look into each socket as it hung up. **All 8,121 held unread data.**

The JDK's selector reports at most 1,024 sockets in a poll, and the worker has up to 8,000. Between polls it runs its timers, which send
more retries. Its own longest stall, about 1 s, looked too short to explain 5 s, but that was one poll, and a socket waited for several.

| The worker | Two cores: runs with violations | One core | Longest pass on two cores |
|---|---|---|---|
| As it was | 5 of 7 | Ran out of file descriptors, twice | 0.8 to 1.6 s |
| As it was, with the gateway accepting more | 2 of 3 | | 1.0 to 1.3 s |
| Reads all waiting input before it gives up | 0 of 4 | 2 of 2 | 2.4 to 3.7 s |
| **And gives a request that it wrote late 3 s** | 0 of 8 | 0 of 2 | 2.6 to 4.1 s |

Seeds were 1 and up, except in the first row on one core. A worker that keeps up still gives an attempt up after 5 s. Counting those 5 s in sweeps would have been simpler, but would have
let a slow worker overlook a long silence. Draining every socket on every pass would have changed how watchers are timed.

On two cores the slowest error now reads 7 to 9 s, where it was cut off at 5.5. That is the worker's delay; on six cores it was 2.3 s. Earlier
figures from a saturated worker understate its stalls in the same way.

One run under 1.2/5 failed otherwise: as the quorum returned, some of the crowd got `overloaded`. That answer is honest, but the fault allows
only `no_quorum` and `outcome_unknown`. The check was left as it is. It is one reason why the step runs alone.

## The rest

| Tests | Condition | Failed before | After |
|---|---|---|---|
| Gateway, transport, accounts and five more modules, 470 tests | 1.2/2; 3/2; 6/2 | 6; 5; 4 | None |
| The command's `*IT` tests | 1.5/0.5 | `LocalClusterIT`, in its set-up | None |
| The separately written checker's `test_net` | 3/0.15, three seeds | Every run | None |
| The walk-through with `curl` | 3.5/0.5 | Failed | Passed |
| Pages, 15 tests | Two cores; 1.2/1; 9/12 | A hang; 1; 1 | None |

The gateway's failures were the router's real 1 s timer, which put `stale` into streams that did not expect it. The first rewrite of a link's test
had a race of its own, in 21 of 1,000 repeats: Netty runs a task from another thread ahead of timers that are due.

The browser's test of states that arrive out of order passed with the version check removed, because only the last state was ever drawn. It now draws after each.

**A scripted clock hides the real one.** A separate review planted three bugs that the old tests caught and the new ones missed: a real wait in the
wrong unit, no grace for a stopping gateway, and a link's tick a hundred times too long. Each lay in a value that the test had replaced, or took from the code.
Each now has a check. The same review made a gateway swallow one answer in a hundred, or give it after 5.6 s, and the changed worker failed both runs as the old one did.
It also found that the new retries of an import could end on "not recorded" after an earlier `outcome_unknown`. The doubt is now what is reported.
A review of the browser tests found three more losses, now made good: a mock that answered any poll, a pause whose fresh state hid a dropped update, and the page's retry
hiding a gateway that gave up.

Stalls also found faults in the product, which retrying the tests would have hidden:

| Fault | Found by |
|---|---|
| The warning of a lost connection pushed the bid button down by 42 px, so a tap during a failover could miss | A lost tap under 1.2/1 |
| The import page and `gavel import` gave up on a 503, and sent no key | An upload under 4/4 |
| `gavel backup` and `gavel drain` failed at once during an election | Reading the tests, then by hand |
| A node that was stopped between its fork and `nohup` died of SIGHUP with no log | A set-up under 1.5/0.5 |
| `gavel import` printed a stack trace after a slow, untrusted handshake | Reading the tests, then by hand |

## Three more limits, taken out for 0.4.0

| Test | Depended on | Now |
|---|---|---|
| `WatchersTest` | Its gateway's thread never being held up for 3 s | Both ends take turns on one thread, and each turn is 0.1 ms. It still fails if the order check or the put-off pause is removed |
| `BidDatesTest.aGatewayIsNoWayInUntilItListens` | The first link opening within the 3 s after which a gateway listens anyway. It was never seen to fail | That wait is in `Timing`, and a minute in tests |
| `OperationsIT`, `LocalClusterIT` | A 503 ending within 30 tries, which the first sent with no pause | They repeat for two minutes |

At a load average of 70 to 100 on 32 cores, four `*IT` tests failed, and starvation was the wrong guess. They ran in a network namespace with only
loopback, where [Netty printed a warning](bugs/warning-without-a-network.md). Without it, all 43 passed at that load, as did the browser's 75. That is one run, and
`LoadIT` and three browser tests still have their real limits.

## Keeping the gate short

The gate had reached 1,777 s. Three waits in it checked nothing:

| Wait | Now |
|---|---|
| After each test of real processes, a stopping gateway kept the test's idle connection for up to 5 s | The gateway is killed once the test is over. A `down` within a test still waits, since that is part of the test's timing |
| `release` ran after `lint` had cleaned its tree, and was the last of the steps that share the machine | It has its own copy of the built tree |
| One script of a known issue ran into its limit of 100 s | It stops when its bug shows |

Running modules or `RecoveryIT`'s tests side by side would save more, and was not done: that is the sharing which this page ended. The `faults` step repeats no test of `tests`,
and spends about 20 s on finding that out.

## How each kind of test keeps time

| Tests | How they keep time |
|---|---|
| The Java client | `ManualStopwatch` and `ManualThread` move only when the test says |
| Gateways | `ScriptedTiming` has a clock each for streams, requests and sockets. Waits under a second that only put work off take real time |
| The load tool's watchers | `WatchersTest` runs both ends on one thread, and moves the clock at each turn |
| The load tool's page against the real one | `e2e/traffic.js` moves both clocks step by step, behind proxies that hide a slow cluster |
| Links between nodes | `Sockets.loops` runs Netty's timers on a `MockTicker` |
| The command (`*IT`) | They wait for states, and repeat a 503 under the same key |
| Pages | They wait for states, move the page's stopwatch and hold its requests (`clients/web/e2e/timing.js`). Axe scans in one task, so the page cannot change |

## What still needs a machine that is not starved

A few tests still need a machine that is not starved. [`stall.py`](../experiments/stalled-tests) freezes a run now and then to expose such needs.

| Test | Needs |
|---|---|
| `LoadIT` and `FaultsUnderBidsIT` | A run's lots created within 6 s |
| Three browser tests | A few requests within 20 s |
| `status`, `vouch` and `backup` in the `*IT` tests | No ledger that alone is silent for 2 s |
| The Java client's tests | No thread held up for 10 s |
