# A page's own ping could make its bid late

**Found by** reading, in a second attempt on [a bid that input follows](followed-bid-was-dated-late.md).

**How it showed.** It was not seen on real processes. A server that runs 100 to 500 ms behind, and never stands still, dates a bid by the last input of its read.

**Cause.** The page itself sent that input. While a bid is unanswered it pings after any 100 ms of quiet, and it pings when updates come over 300 ms late. A lagging server brings about both.

**Fix.** For 500 ms after a command the page sends no such ping, after which the server doubts the date anyway. Only the probe at 100 ms remains, since a bid that was 100 ms early is still in time by that.

**Not chosen.** The server cannot mend this. A late bid with a ping behind it gives the same bytes and the same one time from the kernel. So it must either refuse both, or let any late bidder move an end whenever a lane lags.

**Cost.** A gateway that speaks just after a bid and then freezes is left up to 400 ms later, which is about when the bid's copy goes anyway.

**What remains.** A second bid, or a click that sends something, within the lag. Programs' pings, including the Java client's.

**Test.** `liveness.test.js`, in which the ping came at 300 ms before.
