# A stream was sent an older state after its own read

**Found by** a separately run test of the stream.

**How it showed.** A stream watched 2,000 lots and read the catalogue while staff paused and resumed the sale. An `answer` showed a lot at version 13, and a later `lot` showed version 12. That breaks promise 2.

**Cause.** A receipt raised its watch's floor, and a read raised none. The owner sends a reply ahead of the updates that it owes, so a list can be newer than the lane's feed.

**Fix.** Before an answer is queued, `ShownLot` reads the versions out of its JSON, and `Watches.read` raises the floor of each watch whose feed is behind.
A watch of the current lot may come to show any lot. It takes floors from an answer of up to 8 lots, and is confirmed afresh after a longer one.
The same mistake was in notices and standings: one from a lot that is not shown raised no floor for the watch of the current lot. Now it does.

| Option, each weighed by reading | Why not |
|---|---|
| Each route reports the lots that it shows | The next route would forget, and answers that a crowd shares would have to carry the list |
| The owner says whether it still owes updates | It changes the wire, and a state that the lane holds but has yet to write is not owed |
| A floor for every lot of every answer | It would turn a crowd's plain watches into objects, and keep up to 256 uncharged floors for each page |

**Cost.** One pass over the JSON of each `read` on a stream that watches. It was not timed. Nothing is added to the writing of a price or to a bid. A notice or a standing costs one update of a map, on a stream that watches the current lot.
After a long list, a watch of the current lot waits for one confirmation, which its lane shares and asks for at most every 20 ms.

**Test.** `StreamOrderTest.aReadThatOvertakesAnUpdateBindsEveryWatchOfItsLots` and `aNoticeThatComesWithNoStateBindsTheCurrentLotWatch`.
