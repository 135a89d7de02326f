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
they replace. With 256 requests in flight they can overtake it. Refusing an adjustment until its settlement has arrived
would put an ordering rule on every receiver; instead the highest sequence number stands. All six orders of one
settlement and two adjustments are a test.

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
