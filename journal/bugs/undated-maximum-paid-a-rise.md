# A page that did not know the time let a waiting maximum pay a higher premium

**Found by** a separately run test of the pages and the Java client, over faulty links.

**How it showed.** A device slept out of signal, and its bidder set a maximum of £450 under a flat 20%. While it waited, the premium became 30% up to £200 and
10% above. The lot was won at £100 and charged 30%.

**Cause.** Without the server's time the page sent only its total, which is that of the maximum, and had not risen.

**Fix.** Each attempt at an undated bid carries its age, as the Java client's does. An age errs late, so it refuses no good bid.

**Cost.** A few bytes.

**What remains.** An age misses a delay to the attempt that carries it, and a sleep after the bid: [the open part of the older bug](premium-rises-on-waiting-bid.md).

**Tests.** "a waiting maximum with no date is not charged a premium that rose after it", in `clients/web/e2e/delays.js`.
