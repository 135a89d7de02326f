# Pages that awaited approval polled an overloaded owner as fast as an idle one

**Found by** [measuring a crowd's own reads](../a-crowds-own-reads.md#what-is-left). By that count, about 200,000 such pages fill an owner.

**Cause.** Each asked every 3 s, however long its last answer had taken.

**Fix.** A page rests for ten times as long as its last poll took, and for 3 to 30 s. With answers of 1 s it asks 11 times in two minutes, where it asked 40.
Slowing down with the time waited was weighed too. It would have kept a bidder from her lot after a last-minute approval, with the owner idle.

**Cost.** Over a link that takes more than 0.3 s, a page learns of its approval later. It has not been run with such a crowd, and an owner registers no faster than before.

**Test.** `paced-polls.test.js`.
