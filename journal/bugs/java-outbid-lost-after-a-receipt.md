# The Java client never reported the loss of a lead that only a receipt had shown

**Found by** a separately run test of the pages and the Java client, over faulty links.

**How it showed.** The stream's gateway froze. A bid through the other got "leading", and a rival outbid it before the stream had moved. The listener never got `outbid`.

**Cause.** `LotStream` knew only of leads that a stream had shown it, and neither gateway's had shown this one.

**Fix.** `GavelClient` gives each receipt to its streams that have the bid's token. If a gateway's standing says that the bidder does not lead at a later
version, and no `outbid` has covered the receipt, the listener gets one. Nothing is worked out from prices.

**Cost.** After a receipt, one comparison for each of the client's streams.

**What remains.** A receipt names no bidder, so one for another token than the stream's, or from another client, is not used.

**Tests.** In `LotStreamLeadTest`, `reportsOnceALeadThatOnlyAReceiptShowed` and the two after it.
