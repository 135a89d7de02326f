# Conditions of sale

One tap bid $10,000 with nothing shown or accepted. A house needs to prove which words a buyer agreed to.

## Where the text lives

| Option | For | Against |
|---|---|---|
| A field of the terms, as first proposed | No new command | The terms go to every watcher with each edition, and into every list of sales. A `PUT` replaces all terms, so a program that knew nothing of conditions would withdraw them. Old versions would be lost |
| A link to the house's own page | Nothing to store | The page can change under an acceptance |
| **A resource of its own, one record for each version** | Watchers get only a number. Any version can be read for a dispute | One more command and query |

The second objection to the first option decided it: dropping conditions silently lets people bid unbound.

## What needs acceptance

Only a bidder's own new bid. A standing maximum goes on acting, since cutting every maximum for a corrected comma would change prices. Carried bids are not checked again for the same reason.
Bids that staff enter are exempt: those clients sign paper, and a clerk cannot stop the room to ask.

A column for acceptances in the bidders' file was considered and left out. The log would then say that a bidder accepted, on a spreadsheet's word, and nothing needs it once staff's bids are exempt.

Acceptance is a field of the registration and not a command, so it shares that command's keys, limits and erasure. It names the version that was shown. Any other is refused, so nobody accepts words that changed while they read.

The check is one comparison of two numbers that a bid has in hand already. No switch was needed: the version is 0 in every older format.
The state machine alone, applying 100,000 accepted bids in entries of 100, took 1,782, 1,961 and 1,648 ns of processor time for each before the change, and 1,763, 1,861 and 1,916 after it (best of 12 rounds in each of three alternating runs, on a busy machine).
It allocated 4,668 to 4,720 bytes for each in both. That cannot show a difference of a few percent. No storm was timed.

## Dates

Bidders' pages showed the opening of bidding in the sale's zone. They now show it, the start and each lot's end in the reader's zone, and name it. Staff's pages keep the sale's zone, as their forms and files do.

## A wrong guess

The simulator's new workload expected every bid after an acceptance to succeed. Its second seed answered `paused`, because a vouch pauses every sale. The workload now resumes the sale and bids again.
