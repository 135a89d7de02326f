# A bidder who waited again was not told of the next approval

**Found by** a separately run test, on real processes.

**How it showed.** Three bidders got no mail when the house approved them. One had been approved and put back to pending. Another's approval by the house had been taken back. The third had been approved in the sale while barred.

**Cause.** A house's approval was dropped once any approval had been told. Telling of it also forgot that the bidder's registration was still pending.

**Fix.** A new approval by the house clears what was told in the sales where they wait. The notifier keeps the sales to which only the house let them in, and they wait there again once the house takes that back.

**Left.** The third. Keeping a bidder as waiting whenever their notice is dropped would also mail a stale approval to anyone who later turns notices on.

**Cost.** One more table in the notifier's file.

**Test.** `NoticesTest.aBidderWhoWaitsAgainIsToldOfTheNextApproval`.
