# A waiting file of bids cost its gateway the lease

**Found by** a separately run test of the fix for [clerks' bids](clerks-bids-dated-late.md), which caused it. It was never released.

**How it showed.** A one-row file met an import of bidders. Every end of the sale moved by 5.6 s, the gateway lost its lease, and 18 of 41 bids in another sale got 503. Another house's clerk could do the same to any sale, with a file that waited for room and then got 404.

**Cause.** The gateway reported the sale as turned away for each second that a file waited, before it had checked the house. Such reports move ends and count as sickness, and senders can choose how long a file waits.

**Fix.** A file's wait at the gateway is never reported as a refusal.

- It holds closes for at most 2.3 s, as a bid that waits for a key does. The house is checked at once, ahead of the queue for room, and a stranger's hold ends there.
- The gateway reads the sale as a list of sales does, which waits for no import. So the file does that waiting at the owner, which moves ends only if one of the file's own lots is about to end, and blames nobody.
- A file of 4 KB or more that gets 503 is not reported either, since any clerk can send more than there is room for.

**A wrong guess.** I took a list's view of a sale for the same as a summary's. It lacked the revision and the marks that say how to read a file, and a test of twin ids failed. Both now come from one method.

**Not chosen.** A report that moves ends without blame would protect a file however long it waited. But one house's imports, by taking the room, would then move another's ends.

**Cost.** A file that waits over 2.3 s for room or a reader is dated at its turn, and can lose. So can the retry of a long one. Each file asks for its sale twice.

**Tests.** `WaitingBidFileTest`, which also pins the first cost.
