# Clerks' bids and files of bids lost though they came in time

**Found by** two separately run tests of the real programs. It had been listed as a limit.

**How it showed.** With no fault, 19 of 60 lots went for 1 pound against a telephone bid of 500, sent 0.3 s before the end during an import of bidders. An import of three rows was enough. A file of commission bids lost likewise, with no import.

**Cause.** Only a bidder's own bid was judged by when it was read. A clerk's bid moved the end instead, and only if it reached the rules, which an import prevented. A file was an ordinary command, with no date and no hold on the watermark.

**Fix.** From format 5 all three are judged as of their reading, and stamped just before the end if that has passed and is not final.

- A single bid passes an import, as a bidder's does. It first installs the rows of its lot, its client, and whoever holds or is about to be given its paddle.
- A gateway holds the watermark for a file from its last byte. At first it went on to report the sale as turned away, which [was a mistake](waiting-file-sickens-gateway.md).
- When the owner sends a client's bid back unjudged, for an import or a full entry, it logs a short gap if one of the bid's lots could end before the retry.

**Not chosen.** Letting a file pass an import too would install up to 2,000 lots in one entry, which is unbounded work.

**Cost.** A file that waits for an import moves its sale's ends, if one of its lots is about to end.

**The same mistake.** A bid that waited behind a strike lost the mark that its date was vague, and with it its gap. It keeps the mark now. That was found by reading, and has no test.

**Tests.** `DelayedBidsTest`, `ClientBidInTimeTest`, `BidDatesTest`.
