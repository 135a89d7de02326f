# A stranger could stop sign-in links to an address with a tag

**Found by** reading, when the limit on links was made.

**How it showed.** After a few requests for `ada+1@`, `ada+2@` and so on, `ada+auctions@` was silently sent nothing.

**Cause.** A mailbox's tags share one allowance, or a stranger could flood it with a new tag for each request.

**Fix.** When that allowance is spent, a tagged address that has a profile gets one of its own. Only the mailbox's owner can make a profile, and the page saves one at the first registration.
That link is sent after the answer, whose time would otherwise tell who has an account. A link for each exact address was the first proposal, but it allows the flood again.

**Cost.** One read for each withheld link to a tag. A failure to send such a link is only logged. A newcomer's tag can still be shut out, and the bare address then works.

**Test.** `EmailedLinkApiTest.aStrangersTagsDoNotShutOutABidderWhoUsesOne`.
