# Why an overloaded lane decided half of its capacity

**Problem.** At ten times its capacity, a one-core gateway decided 49, 212 and 167% of that capacity in three runs. The aim for the worst of three is 85%.

**The wrong guess** was that one run in three collapses. None does. The three had found capacities of 68,000, 31,000 and 29,000 bids a second, so they offered 680,000, 310,000 and 290,000.
With the capacity fixed at 60,000, every run decided 46 to 77%, with no election and no error later than 2.6 s. So the bad run was the one that had measured rightly.

**The benchmark** ended its climb at the first slow seconds, which usually came at about half the capacity. It now climbs again from just under its best. That makes the figure harder to meet, and the capacities were then 47,000 to 61,000.

## The limit

Every bid is owed an answer in 3 s, so a lane must refuse nine for each that it takes. What is left of the core decides bids. At 600,000 a second:

| Share of the lane, in one profile each | Before | After |
|---|---|---|
| Refusing: unmasking, parsing and writing | 24% | 17% |
| Of that, recognising a bid | 13% | 7% |
| Bids that a slice had cut, in the general decoder | 6% | None |
| The kernel's sends and receives, which are nearly all refusals' bytes | 16% | 18% |
| Placing bids on the quick path, and answering them | 24% | 32% |

The collector and the compiler take a fifth of the core beside that. A refusal cost about 0.7 µs in all and now costs about 0.55, against 8 or 9 for a bid.
Of what remains, nearly half is the kernel's and the copies, for 75 bytes in and 190 out.

## What was tried

These are bids decided in time, in thousands a second, with 600,000 offered. They ran alternately on seven cores of a very busy machine, so they are hints. Each pair is a cluster's first overload and its second.

| | Runs | Beside them, its parent |
|---|---|---|
| **Compare each bid with the last, unmask eight bytes at a time, and let a cut bid wait for its end** | 30, 43; 30, 57 | 34, 37; 28, 41 |
| Also keep waiting input off the heap (dropped) | 33, 41; 32, 39 | 40, 43; 30, 35 |

- A storm's bids differ only in their keys and numbers. `BidRun` checks the rest against the last bid that it parsed, and parses whatever differs. A crowd that bids on many lots pays for the failed comparison, which was not measured.
- The three changes of the first row were not timed apart. The table of shares shows two of them.
- A first overload gained nothing. Its refusals are still being compiled, on the same core. The benchmark's own climbs warm them, which a fixed capacity skips.
- The guess behind the second row was that the collector copies a second's input in each pause. Its share stayed at 8%, so it is probably copying the bids in flight.
- With five cores the three ledgers share two, and both builds decided 25,000 to 31,000. The benchmark then measures the ledgers.

With the benchmark as it now is, on the same machine:

| | Capacity | Decided | Share |
|---|---|---|---|
| Before, one run | 47,204 | 40,357 | 85% |
| After | 60,574; 47,561; 51,132 | 49,291; 57,833; 49,988 | **81,** 122, 98% |

**So the worst of three still misses 85%,** and the share still falls as the capacity that is found rises. The crowd's own core was 93% busy, so it may be a limit too.

## What stands in the way

- One refusal for many keys would remove most of the bytes, but clients would have to ask for it.
- Leaving the excess unread would cost nothing, but its bids would have no answer in 3 s.
- The queue that finds a shard's oldest open bid takes 4% of the lane, and reading the clock 7%. Neither was changed.
