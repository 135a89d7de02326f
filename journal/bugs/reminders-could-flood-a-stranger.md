# Reminders could flood a stranger's mailbox or telephone

**Found by** reading.

**How it showed.** In a test, a bidder got a reminder for every lot that they watched, at whatever address they had typed. The house sends the mail and pays for the texts.

**Cause.** Watching costs nothing and needs no approval, and nothing counted across lots.

| Option, each weighed by reading | Verdict |
|---|---|
| Send only to proved addresses | Bidders whom staff entered would get nothing, not even "Won", and nothing can prove a telephone |
| Limit each address | A stranger could type a real bidder's address, and use up that bidder's notices |
| Limit every kind of notice | A dealer with many bids would miss that they were outbid |
| **100 reminders a day for each bidder and channel** | Chosen. Every other notice takes a binding bid, or a decision by staff |

**Cost.** Someone who follows over 100 lots that end on one day is reminded of the first 100.

**What remains.** Addresses are still unchecked, many accounts multiply the limit, and a restart of the notifier renews it.

**Test.** `NoticesTest.oneWatcherIsRemindedOfOnlySoManyLotsInADay`.
