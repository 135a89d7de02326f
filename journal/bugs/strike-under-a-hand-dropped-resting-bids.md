# A strike dropped resting bids if a hand in the room led

**Found by** a separately run test.

**How it showed.** A passed lot was offered again with its bids, and waited to open. The clerk struck its leading hand, which had no paddle, while Ann led another lot. Her maximum was dropped for good as `over_limit` or `either_or`.

**Cause.** The replay asked whether the old lot's lead rested, and only a named leader's does. The twin had copied that condition.

**Fix.** The replay asks whether the old lot was waiting to open, whoever led it.

**Cost.** None.

**Test.** `StandingsTest.aRestingMaximumIsCarriedThoughAHandWithNoPaddleLeads`, and the twin.
