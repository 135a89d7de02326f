# Gateways that kept no clients hid that their cell was full

**Found by** [ten evenings on 500 machines](../ten-evenings.md#what-is-not-explained), and traced on one.

**How it showed.** A cell filled to its last place while others had room, and crowds did not get in. Several of its gateways had almost no streams.

**Cause.** A cell borrowed only when the sum of its gateways' room ran out. A gateway that calls itself ready, but that pages cannot use, stays empty and keeps that sum up. The list then named only such gateways and full ones, and a page knows no gateways but those listed, its own and that one's peers.

**Fix.** For each of a cell's gateways that is out of places, the list names one of another cell, with a hundredth of its capacity as its weight. Pages seldom draw it before a gateway that has room, and nearly always before a full one.

I ran two cells of four gateways, each with 600 places, and filled two thirds of them. A script's pages drew their gateways as real ones do. As in the large run, their peers were their cell's gateways, and they kept off the sick ones, here two. Each row is one run.

| | The cell's two usable gateways | The other cell's four | Of the crowd's 1,900, without a place 15 s after the last came |
|---|---|---|---|
| Before | Full, and dropping streams | 339 to 352 | About 600 |
| After | 600 and 563 | 501 to 520 | 0 |

With one sick gateway and no fix, the other three reached 574 to 600, and everyone got in.

**Not chosen.** The cell could borrow in earnest once any gateway is out of places. One gateway that has taken a restarted neighbour's clients would then make guests of the whole cluster, and closes wait for guests.

**Cost.** While a gateway is over 85% full, about one in a hundred of its cell's newcomers go to another cell, and more as the cell's room runs out.

**Not shown:** that this was the large run's only cause. It has not been repeated.

**Tests.** `GatewaysTest.aGatewayThatKeepsNoClientsDoesNotHideThatItsCellIsFull`, which without the fix steers 22,500 to gateways with 19,000 places, and `aStandInGetsFewClientsWhileTheCellHasRoom`.
