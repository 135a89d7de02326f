# A far reader's first bid was refused

**Found by** a separately run test with two regions.

**How it showed.** A Java program in Hong Kong asked for its gateways, and read a London sale and its lot. Three of three bids, sent about 135 ms before the end, got `closed`. A clerk who had only watched for five minutes could lose a command in the same way.

**Cause.** Only a bidder's token, or a clerk's request, made the owner wait for a far gateway. The client's reads have no token.

| Option | Verdict |
|---|---|
| Give the client's reads a token | Programs that exist would still lose, as would any other client's |
| Any read asks for the lease | A stranger could make every shard wait for a sick far gateway, and its death would move every end |
| With regions, make no end final for as long as a first contact can take | That is a lookup, a dial and the bid, which is over a second on every close |
| A read makes only that sale wait, briefly and with no lease | Chosen |

**Fix.** A lane names the far sales that were read there in the last five minutes (`FarReaders`), as do the gateway's other lanes. The owner waits for them as it does for a gateway that has lost its lease. Staff's watches count as reads.

**Cost.** A sale that anyone has read from another region closes one round trip later, or at most 1.3 s. Nothing changes in a cluster without regions.

**Tests.** The simulator's `FarReaderTest`, and `DatedStaffApiTest.aFarReadWithNoTokenIsAwaitedWithoutALease`.

**What remains.** A bid that is its gateway's very first contact with the sale, which `GuestTest` pins. A lane remembers 1,024 sales, so a stranger who reads more can push one out.
