# A new owner forgets when a waiting command came

**Found by** a separately run test of [the fix for a pause behind a strike](pause-behind-a-strike.md).

**How it showed.** A pause, withdrawal or save came 0.4 s before a lot's end and waited for a strike of 140,000 bids. The owner was stopped or killed just after the end. The lot was sold, five times in five: the pause got 200, and the others 409.
With no strike, the same happened to a pause that waited for an earlier end, behind a gateway that was frozen for 0.8 s.

**Cause.** Only the owner's memory, in `Undecided`, holds the arrival. The retry is dated when it reaches the new owner. A failover's gap does not help, since it begins at the last final time, which is past the lot's end.

**Fix.** From format 6 the gateway [dates these commands as it does bids](../dating-staff-commands.md), so the end cannot become final and the new owner's gap begins before it.
`strike_holds_closes` would not have been enough, since it holds no time and bids set it too.

**What remains.** A list or a file has no date, and still counts from its retry.

**Tests.** The cases of `StaffInTimeTest` with a failover.
