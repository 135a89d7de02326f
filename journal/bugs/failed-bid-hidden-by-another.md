# A bid's failure was never shown when another bid on the lot was waiting

**Found by** a separately run test of the pages and the Java client, over faulty links.

**How it showed.** A tap waited on a stalled connection, and the bidder set a maximum, which was refused. The page said "Sending", and then only that the tap was saved.

**Cause.** A lot has one line for answers. The note at the foot of the screen took that line's being in sight for the failure's, though it spoke of the
waiting bid. The next answer then replaced both.

**Fix.** While a bid waits, the lot's last answer shows at the foot. A failure that has not been seen to is kept in front of the next answer.

**Cost.** None.

**Tests.** "a bid's failure is not hidden by another's wait or receipt", in `clients/web/e2e/delays.js`.
