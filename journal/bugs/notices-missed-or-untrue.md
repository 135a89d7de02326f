# Notices that were never sent, came late, or stayed untrue

**Found by** two separately run tests of 0.7.0.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A strike took the lead from a bidder, who was not told | The feed names the old leader on the first carried bid that beats them. Their own bid had not been carried yet, so they seemed to have none | A void lot's bidders are bidders of its next offering from the start | `NotifyIT.aBidderWhoseSlipIsStruckHearsThatTheyNoLongerLead` |
| After a recovery lost an adjustment, the wrong bidder's last mail said "Won" for good | `history_lost` was passed over | It has every result that was sent since then compared with how things stand. A win whose close is lost is taken back | `NoticesTest` |
| Reminders to 30,000 watchers made an outbid notice 25 s late, and with 100,000 it never went | One queue, in order of time | Outbid notices are read apart, and go first | `NoticesTest` |
| With sales in 1,000 shards the notifier stopped for good | Its cursor outgrew a URL | It reads the feed by `POST` | `NotifyIT`, all of which reads so |
| A kill just after a much-watched lot opened repeated about 580 mails | Senders went on while the outbox was too busy to record what they sent | They stop at 256 unrecorded | `NoticesTest` |
| A notice named a draft | Nothing looked at the sale's visibility | It waits until the sale is published | `NoticesTest` |
| A notifier beside a rehearsed restore wrote to real bidders | Only the manual forbade it | The feed says that its cluster may be a rehearsal. The notifier sends nothing until it has read a page that does not | `NoticesTest`, `HouseIT` |

**What was not done.** The proposal was to have any event mark all of a lot's bidders, and to compare each one's standing with what they were told. Results now work so.
Outbid notices still rest on the feed's `previous_leader`. A viewer has no read of one bidder's standing, so the notifier could not tell a sealed or waiting bid from a beaten one without repeating the rules. Marking every bidder would also cost three reads each for every page of a storm.

**Cost.** A notifier that has just started sends nothing until the feed has answered once. A `history_lost` with no time has every result ever sent read again.
