# A maximum raised on another device showed late

**Found by** a separately run test of the bidder's page.

**How it showed.** A page that stayed in view named the old maximum until the lead changed.

**Cause.** A leader's raise gives the lot no new version, on purpose, so the stream has nothing to send.

**Fix.** While the page is in view and its bidder leads the lot that it shows, it reads their bids every 3 s.

**Cost.** Two small reads every 3 s from each such page. A lot has one leader, so that does not grow with its audience.

**Test.** my-bids.test.js.

**Rejected.** A message to the leader would need a second order beside the version, in the log and in every update.
