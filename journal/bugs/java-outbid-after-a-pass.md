# The Java client reported an `outbid` after a pass

**Found by** a separately run test of the clients.

**How it showed.** A bidder led under the reserve, and was told `passed`. Staff sold the lot to another. At the next sign-in, the client reported `outbid`, at a price below the bidder's own.

**Cause.** It reports any lead that has gone with no `outbid`, and a pass did not end the lead.

**Fix.** It now does, until the lot is seen open again. The first fix only cleared the lead, and a second test showed that the next sign-in's standing began it anew. The pages make up no notices, and show a closed lot only as won or lost.

**Test.** `LotStreamLeadTest.aLeadThatEndedInAPassIsNotLostAgainToAnAfterSale`.
