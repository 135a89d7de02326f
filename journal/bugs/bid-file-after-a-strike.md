# A file of bids could not reach a lot after a strike, and hid a failed correction

**Found by** a separately run test of the pages.

**How it showed.** After a strike on lot 1, the row `1,ada,200` got "The lot ended", though the form placed it. A 4,000 corrected to 400 got the same words as a harmless repeat, and 4,000 stood.

**Cause.** A strike moves the bidding to a re-offer, and only the form followed it. The refusal was the ordinary one for a leader.

**Fix.** A row follows re-offers that carried their bids. Its cells are kept under the first of those lots, so the struck row does not come back. A refusal says whether the row repeats the client's bid or leaves a higher one standing.

**Tests.** `FilesAndEditsApiTest.rowsFollowAStrikeToTheReofferButTheStruckBidDoesNot`, `FilesAndEditsApiTest.aLowerRowIsToldFromARepeat`.
