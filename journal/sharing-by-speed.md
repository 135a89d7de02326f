# Sharing pages by speed

**Problem.** In [the full storm](where-the-time-goes.md) equal machines differ twofold, and now and then a host takes half of one. [Steering](steering-to-broadcasters.md) gave nearly all of them the same share.
One that had measured 1,224 watchers in 200 ms, beside a usual 9,000, kept 13,900 pages. A share fell only if the best of seven samples was slow, and a starved machine is erratic, so its best is as good as anyone's.

**Decision.** A drill is now a short load test: laps of beats for 750 ms, timed by the clock. A machine's speed is the mean of its last four. The directory believes differences as far as they exceed the pool's own noise.

## What foretells a storm

Each row fits a broadcaster's median bid-to-screen, divided by its pages, to what was known beforehand. Both are logarithms, so a slope of 1 means that the measure can be taken at its word.

| Known beforehand | Broadcasters' storms | Correlation | Slope |
|---|---|---|---|
| The old drill: the median of seven of 250 ms, counting only the sweep and its waits | 151 | 0.58 | 0.41 |
| Time stolen in the last 30 s, beside that | 151 | Adds nothing | |
| A longer drill, counting only the sweep and its waits | 20 | 0.45 | 0.72 |
| **The same by the clock: the mean of about ten pieces of 250 ms** | 20 | **0.77** | **1.02** |
| Their median | 20 | 0.69 | 0.95 |
| Their worst | 20 | 0.65 | 0.26 |
| Their best | 20 | 0.23 | 0.31 |
| One such drill alone | 20 | 0.73 | 0.80 |

The rows of 20 are one storm, without its two starved machines. With those, the mean's correlation was 0.74. The bare loop's own rate had 0.82 with its rate 4 s later, and 0.65 with a storm's a few minutes later, so **little more can be foretold.**

The old drill had three faults. It left out whatever happened between slices, such as pongs and stolen time. It did not count beats that had waited so long that they went ahead of the sweep. And it mixed in samples from arrivals and from storms,
which differ in what a write costs. Gateways have no drills, and still use that measure.

## The options

| Option | Verdict |
|---|---|
| Size by the worst recent stolen time | It misleads. Three machines that lost 0.43 to 0.51 of a core before a storm were ordinary in it, and nearly all lose 0.3 once they are busy. A drill sees the stolen time that matters |
| Size by the worst sample | Noisy, as its slope shows. A slow reader anywhere can spoil one sample of every machine |
| The old drill, believed as far as the pool's noise allows | Ran twice at full size. The samples' ranges explained almost every difference, so shares hardly moved. With the longer drill, one starved machine's range swamped the pool's, and it kept 14,300 pages at a speed of 2,757. The noise is now the median machine's |
| Shed pages in mid-storm | Not built. A dial costs the receiver 2.2 ms, and a write 28 µs, so a move pays after 80 laps and a storm has ten. When a killed machine's pages all moved at the peak, the p99 was 1,989 ms. When a starved one kept its pages, it was 1,567 |
| Send each price through two broadcasters | Not built. Writes are the limit, and it doubles them |
| Deal out a sale's earliest pages, among whom are its bidders | Not built. 1,000 bids cost a machine 3%, so the one that had 4,229 lost an eighth, and it was never the last |
| Keep the pages of one network on one broadcaster | Not built. The tunnel is quicker with few destinations, but only because a load tool has 24 addresses |
| **Longer drills by the clock** | Below |

## The rule

- Each difference from the median machine is believed in the proportion 1 − noise² / spread². The noise comes from the median machine's range of samples. Equal machines with wild measures therefore keep equal shares, and one that stands out is believed.
- A drill that differs from the mean by 30% is followed by three more, 2.5 s apart. Otherwise there is one in 20 s, so a host that turns is noticed within half a minute.
- A drill is thrown away if a storm or arrivals overlapped it, or once the audience has doubled. Machines with 3,000 pages measured half as fast again as they did with 14,000.
- Pages move when a machine has 7% more than its share, where it was 10%. A fast one may fill 90% of its places, where 85% had held it to a twelfth over the mean. The pool's free places are the same.

**It costs** a full broadcaster up to 4% of its time where the old drill took 1%, and a phone up to eight more beats in 20 s. More pages move.

| `PoolTest`: 2.5 million pages on 260 broadcasters whose speeds differ threefold | Before | After |
|---|---|---|
| The slowest lap, where ideal shares give 180 ms | 264, 263 | 204, 199 |
| Thousands of pages moved | 49, 43 | 275, 312 |

That model drills at every offer, so it overstates the moves.

## At full size

These are the three storms of [the second table](where-the-time-goes.md#the-second-table). The old rule did not run on those machines, and a comparison under uneven quotas was lost to a fault in its script. So the last row is an estimate: each broadcaster's p99, scaled to an equal share.

| | Storm 1 | Storm 2 | Storm 3 |
|---|---|---|---|
| Correlation and slope of the measure | 0.60, 0.91 | 0.84, 1.16 | 0.80, 0.80 |
| Thousands of pages moved, where the old rule moved 5 to 10 | 25 | 34 | 27 |
| The three slowest broadcasters' p99, ms | 572, 614, 793 | 524, 650, 1,018 | 711, 740, 782 |
| The same with equal shares | 615, 639, 693 | 596, 683, 1,036 | 807, 912, 962 |

**The measure holds, and the gain is small and uneven:** a fifth in storm 3, where two starved machines kept 9,700 pages each, next to nothing in storm 2, and a loss of a seventh in storm 1, where a fast machine's host turned.
In storm 2 the starved machine's audience doubled, so its speed became unknown and it was sent pages, which put off its drills. A known speed now stays known. That mend has not run at full size.
In each storm one sound machine, probably the last in the sale's order, had only about 10,000 pages, since the others' tolerances add up there. That costs the rest under 2%.

**A host that turns in the last 20 s is not caught.** One began to take 1.2 cores 5 s before the bids, and its pages waited 2.3 s.

## Against the rule before it

Two clusters of 18 broadcasters and 245,000 pages ran side by side, and then swapped rules. Each figure is a first storm. The older build also let the newest dials in first, which acts only on arrivals.

| | Bid-to-screen p99, ms | The slowest broadcaster's | Receipt p99 | Thousands of pages moved |
|---|---|---|---|---|
| The older rule | 682, 687 | 812, 832 | 154, 157 | 7, 8 |
| **This one** | 605, 730 | 743, 1,204 | 120, 149 | 12, 31 |

**That is a tie,** on machines of which none got under seven tenths of an even share. The rule stays for the other kind. In [a trial](ten-evenings.md#before-the-full-size) in which hosts took 0.7 to 1.2 cores from five of 35, it left those 3,800 to 8,900 pages each, and their p99 was 710 to 1,030 ms, beside a median of 870.
With even shares that would have been 1,300 to 3,900, by arithmetic. The older rule did not run there.
