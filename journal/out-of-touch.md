# Telling a crowd of an outage

**Problem.** When the ledgers were away, each page was sent 48 `stale` messages, dialled another server to ask for a lot, and was then sent 48 whole states. At full size up to a third of the pages gave up healthy broadcasters.

**Decision.** A page that asks gets one message when its sale goes out of touch, and one when it is back. Only a few pages of each lane look for another server, and the rest follow if those leave.
