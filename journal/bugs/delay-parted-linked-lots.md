# A delay inside Gavel parted linked lots

**Found by** a review, in a simulated evening, and then by a separately run test of the real programs.

**How it showed.** A clerk's bid on chair 2 was read 0.6 s before chair 1 ended, and was delayed by 1 s. Chair 1 closed two minutes before chair 2. And a delayed bid that revived chair 1 left it without an extension that chair 2 had got meanwhile.

**Cause.** A clerk's bid had [no date](clerks-bids-dated-late.md). And an extension skipped a lot whose end had passed but was not final, as if it were.

**Fix.** From format 5 a bid that may extend its lot waits, like a late bid, while another lot of its group has such an end from before the bid was read. So does a re-offer. The wait cannot block itself, because the bid holds the watermark only from its own reading, which is after that end.

**Not chosen.** A skipped lot could remember the extension that it missed. But a gap revives lots too, without visiting them, so the clocks would have had to learn of groups.

**Cost.** Such a bid's receipt is as late as the other lot's close. While watermarks are prompt, no bid looks at its group for this.

**Tests.** `ClosingGroupsTest`.
