# 20,000 lots due together

**Problem.** When 20,000 watched lots end in one millisecond, the last watcher saw a close 1.0 to 1.7 s late. The least aim is 0.8 s at p99, and the goal 0.3 s.

**Roofline.** In a profile of a new cluster on a busy machine, a close cost each replica 15 µs in the rules and 4 µs to save. The owner spent 4 µs more on its view. That is about 0.45 s of the owner's thread, and half as much once warm.
Delivering one settlement cost far more: 135 µs on the owner's webhook thread, 15 µs on each replica to log, and several hundred in a cold receiver. All of that began with the first batch of closes.

**Method.** `GAVEL_CORES=2 GATEWAYS=2 bench/storm mass-close`, on 14 cores of a 32-vCPU EPYC virtual machine, with two other rigs beside it. Each run is a new cluster's first work, with TLS and the checker. None had a violation.
The kinds alternated, in two sittings, which a semicolon parts. The host was busy early in the second.

| ms | Close lateness p99 | Receipt p99 of the bids beside it | All settled |
|---|---|---|---|
| Before | 1,364, 1,152, 1,158; 1,670, 1,300, 980 | 101, 85, 69; 96, 59, 64 | 3,455, 3,515, 3,560; 5,384, 3,676, 2,796 |
| A kept digest, and a better hash of unwritten rows' keys | 2,576, 1,085 | 223, 58 | 6,969, 3,445 |
| **Settlements wait for the backlog** | 1,348, 748; 692, 685 | 39, 51; 52, 38 | 3,571, 3,527; 3,951, 3,952 |
| The same with four batches in flight, not two | 536, 729 | 39, 48 | 3,863, 3,749 |
| The same with three of 500 closes, not 200 | 736, 604 | 95, 63 | 3,642, 3,312 |

In the run of 1,348 ms the last close was stamped after 763, so the rest was spent in a gateway or the load tool.

**Chosen.** Settlements wait while a backlog is being closed, for a second at most, so that a long one cannot keep charges back. [An earlier trial](restart-and-backlogs.md#closes) of the same idea had shown no gain.

In a third sitting, on a quiet host, the chosen build took 611, 633 and 671 ms, and four batches in flight 600. So it stays at two.

- **Larger batches were refused.** They make bids wait behind each one.
- **The cheaper close did not show.** The two changes were a fifth of the rules' time in the profile, which is less than runs differ by. They were kept because they are a few lines.
- **The wrong guess** was that the rules were slow. They were a quarter of the lateness.

**The goal is missed.** It is below the time that a new owner's thread needs. A close writes four rows and appends an event, each through Protobuf.
