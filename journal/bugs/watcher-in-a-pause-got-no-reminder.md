# Someone who began to watch during a pause got no reminder

**Found by** a separately run test of notices.

**How it showed.** The lot's stopped clock showed over 15 minutes, but its old end was nearer than that. Ben watched it then, and was never reminded.

**Cause.** The notifier decided once, from the end in the event, that he had come too late to need one.

**Fix.** Every watch leaves a reminder with the time at which its bidder first came. The judge compares that with the lot's end once the sale is running. A late bid still leaves none, since no bid is accepted during a pause, and a storm's would each cost reads.

**Cost.** A watch in a lot's last minutes costs the notifier a few reads.

**Tests.** `NoticesTest.whoeverWatchesDuringAPauseIsRemindedByTheEndThatFollowsIt`.
