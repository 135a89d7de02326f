# Refused floor and telephone bids were missing from the history

**Found by** a separately run test of the rules.

**How it showed.** A telephone bid that crossed an internet bid, or came in a pause, after the hammer or after the close, left no event.

**Cause.** The rostrum refused it before the code that records bids.

**Fix.** In format 3 the rostrum records those refusals too.

**Cost.** One event for each.

**Tests.** `RefusalsTest.aTelephoneBidThatTheRostrumRefusesIsInTheHistory`.
