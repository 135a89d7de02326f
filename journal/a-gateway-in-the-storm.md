# A small gateway in the storm

**Problem.** In [the full storm](bringing-the-room-back.md#every-run) with no fault, a two-core gateway's lane went from 42% busy to between 62 and 73%, and its door jammed in three runs of four. The servers, the load tool and the machines had all changed meanwhile.

## The question

It was written before any machine was borrowed. With one load tool and one machine whose network is a tunnel, does the new gateway cost more than the old one, and does a second lane or the optimising compiler give it room?
Loopback cannot answer that, since the tunnel takes the lane's core. One gateway's share of the bids needs nine machines.

## The runs

`bench/fleet` ran `hot-lot --watchers 8000 --bids 10000 --bidders 1000` against three ledgers, one gateway and two broadcasters, with TLS and no archive. The gateway had about 3,500 bids over HTTP in 3 s.
Each figure is the first storm of a new cluster. The builds took turns on the same machines, for 17 core-hours. A star marks a run in which the host took over 0.8 of a core.

| The gateway | Its lane ran, % | The process, cores | New connections | Receipts' p99, ms |
|---|---|---|---|---|
| `eb83305c`: recorded at 0.3 of the thresholds, both compilers | 31, 31, 38, 38 | 0.65, 0.75, 0.77, 0.79 | 77, 62, 97, 65 | 79, 55, 58, 54 |
| `ef269d6e`: the usual thresholds, the quick compiler | 53\*, 54, 57, 50 | 0.56, 0.57, 0.59, 0.52 | 343, 289, 329, 151 | 261, 52, 61, 56 |
| That with two lanes | 30\*, 31\*, for the busier | 0.67, 0.67 | 435, 398 | 312, 432 |
| That with both compilers | 49\*, 51 | 0.90, 0.87 | 943, 538 | 722, 72 |
| That recorded at 0.3, with both compilers | 42, 34, 39 | 0.78, 0.71, 0.70 | 343, 79, 272 | 47, 154, 43 |
| **That recorded at 0.3, with the quick compiler** | **47, 47, 43** | **0.48, 0.48, 0.44** | **60, 85, 54** | **42, 44, 55** |

The first run with both compilers also jammed its door, and moved ends.

**The cause was [the smaller recording](starting-fast.md#compiling-beside-a-returning-crowd).** It left out code that runs once for a request or a connection, so a first storm met that in the interpreter.
A slow answer makes a browser open another connection, and each handshake costs as much as several bids, so a small delay feeds itself. At full size the jammed run had 3,500 new connections, against 1,100 before.

The gateway is recorded at 0.3 again, and keeps the quick compiler. Its lane runs more than the old one's, but waits less for a core (7 to 9% against 12 to 18), and the process needs the least of all.

**What it costs after a restart of every server** was too little to see in two runs each. Receipts' p99 was 7.1 and 8.8 s against 7.7 and 7.8, and pages were current in 8.9 and 9.6 s against 9.0 and 10.0.

## Wrong guesses

- I blamed the quick compiler, and cleared it when the other one jammed too. But that trial kept the small recording, so the optimising compiler had all its work still to do.
- I then blamed the load tool's dearer handshakes. The old gateway did well under the same tool.
- A profile over loopback was flat, with 5% in the interpreter. It covered the whole storm, and so hid that the first moments decide how many connections are opened. That last step is inferred from the counts.
- Two lanes seemed a way to use the idle half core. Both of its runs were starved, so they show only that it is no cure there.
