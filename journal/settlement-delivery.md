# Delivering a settlement once

## The problem

An owner can die after the accounts system has taken a settlement and before the log says so. Its successor cannot
know, so it must send again. "Exactly once" therefore has to be the receiver's doing, and the sender's job is to make
that easy: one id and one sequence of bytes for each settlement, from any owner.

## Decisions

**The id is checked before the token.** The obvious order is to refuse any lower token first. But a deposed owner that
repeats a booked settlement is asking a question with a true answer, and a different body under a known id is an alarm
whoever sends it. The token only stops a deposed owner from adding something new.

**The token is signed, apart from the body.** It cannot be in the body, which must be the same from every owner, and
Standard Webhooks signs only the id, the time and the body. So anyone who saw one request could repeat it within five
minutes with `token=2^63-1`, and the receiver would refuse that shard for ever. A second signature over the fence header
closes that, and ordinary verifiers ignore it. Not raising the fence on a repeat was the other option; it is weaker,
since the observed request may not have been booked yet.

**Adjustments travel as settlements.** The first schema kept them in the ledger only, so the books would have charged the
wrong paddle while the invoice charged the right one. They now go through the same outbox, and name the settlement that
they replace. Refusing an adjustment until its settlement has arrived would put an ordering rule on every receiver;
instead the highest sequence number stands. All six orders of one settlement and two adjustments are a test. At first
an adjustment could also overtake its settlement, which left a restore looking at a correction to nothing. The owner now
holds it until the settlement's delivery is in the log, a fact that every later owner can read too.

**The receiver checkpoints when it opens.** A process killed between SQLite's write and its sync leaves a commit that
the next process can read but a power cut can still take. That process would answer a repeat with "booked" from a read
alone. This was found by reasoning, and no test cuts the power there.

## The sender's HTTP client

The first sender used the JDK's `HttpClient`, since it is the least code. `experiments/settlement-burst` sends 20,000
settlements from a cold JVM to a cold receiver. These are all the runs with the final harness, on a 32-core VM that
other builds kept at a load of 40 to 45, so they are rough:

| Sender, 256 in flight | Time | Sender's CPU |
|---|---|---|
| JDK `HttpClient` | 7.1, 7.2, 7.2, 8.3 s | 23 to 26 s |
| Netty, with a pool of connections | 4.8, 4.9, 5.1, 6.5 s | 15 to 18 s |
| Netty, both JVMs on C1 only (one run) | 4.2 s | 4.7 s |

Netty won, at the price of about 130 more lines, among them the rule that a stray second answer must never be taken for
the next settlement's.

My guess was that the client was nearly all of the CPU, and that Netty would cut it tenfold. It cut a third. A flight
recording showed that the busiest threads were all C2 compilers: a burst of settlements is the first time that this code
runs, and it is over before the compiler is done. Putting only the receiver on C1 changed nothing (half of the runs in
the first two rows), so it keeps the default.

Group commit matters more than either. With one settlement in flight, and so one sync and one round trip for each, the
JDK sender took 61 s; with 32 in flight, 7.0 s.

## Retries that waited for everyone else

The first owner worked in passes over the outbox, and began a pass of retries only when the last had ended with nothing
in flight. That needs no memory for each failure, and the simulator, whose backlogs are a dozen lots, never minded. With
5,000 lots it is plainly wrong. `experiments/settlement-faults`, one run each on a shared 32-core VM, seven at a time:

| The receiver | 95% settled, before | After | All, before | After | Also |
|---|---|---|---|---|---|
| Answers in 10 ms | 1.5 s | 0.9 s | 1.5 s | 1.0 s | |
| Fails 10% | 2.9 s | 0.8 s | 3.2 s | 1.2 s | Longest wait for a retry: 2.7 s, then 0.2 s |
| Takes 2.5 s, fails 1% | 62 s | 50 s | 67 s | 55 s | Longest wait for a retry: 59 s, then 0.2 s |
| Loses 10% of replies | 41 s | 3.0 s | 62 s | 20 s | |
| Loses 30% | 152 s | 12 s | 234 s | 57 s | |
| Down for 20 s | 22 s | 22 s | 22 s | 22 s | Calls while down: 3,528, then 3,537 |
| Takes 3 s for every other lot | 36 s | 33 s | 42 s | 36 s | 5,000 calls, then 5,406. Most in hand: 193, then 644 |

**Two cursors, not a queue of retries.** A queue with a timer for each failure is the usual answer, but a receiver may
refuse a whole house's million lots, so the queue needs a ceiling, and the overflow needs the passes again. Instead a
second cursor sweeps the range that holds failures, skipping what is in flight. A failed call keeps its place while it
rests, and that one rule is the whole brake on a dead receiver. A window that shrinks on failure, as TCP's does, would be
gentler still, but a run of settlements that are refused for good would then hold up everything behind it. Neither
alternative was built.

**A lost reply is one that has been overtaken.** A shorter timeout would break a receiver that honestly takes 9 s. A
larger window only multiplies the hung connections. What tells a lost reply from a slow receiver is that later calls
have been answered. Such a call is dropped after 1 s, or twice the slowest of the last 500 to 1,000 answers.

That test is wrong about a receiver that is quick for unsold lots and slow for sold ones, until the first slow answer
arrives; and if every slow call were dropped, none would. So the 32 oldest calls always get their 10 s. It has two
prices, both in the table. The last row's receiver had up to 644 requests in hand, and got 8% more calls. And the last few
lost replies of a backlog still wait out 10 s each time, which is nearly all of the 20 s and 57 s. Waiting for one call to
time out before dropping any would remove the first price, and stall every lossy backlog for 10 s.
