# A withdrawal that waits for a strike comes too late

**Open. Found by** a separately run test of closes during a long strike.

**How it shows.** While 100,000 bids are carried to another lot's re-offer, a lot is withdrawn 0.45 s before its end. The withdrawal gets `closed`, and the lot is sold. A later end and a re-offer were each seen once to fare alike.

**Cause.** The close waits for the command, but `Corrections.check` judges it by the time at which the strike ends, and not by when it came. No fix has been tried.

**Test.** `LongStrikeTest.aWithdrawalThatWaitsPastItsLotsEndIsRefused` pins it.
