# Telling open pages that a sale has changed

**Problem.** A page read the sale and each lot's entry once. With the premium raised from 24% to 36%, its confirmation still said "the most you would pay
£124.00" of a bid that cost £136.00. It kept old descriptions, the console skipped new lots, and an adjustment reached no open screen. None of those changes a
lot's state, so the stream said nothing. The cure must cost nothing while 300,000 people watch one lot.

These were weighed by arithmetic, and only the last was built.

| Option | Fault |
|---|---|
| Poll the sale | 300,000 pages every 30 s are 10,000 confirmed reads a second on the hot lot's owner, for ever, and a total is still wrong for 30 s |
| A number in each `lot` message | Bytes in every write of every sweep. A change of terms needs a new version of every lot, and a new lot has no watchers |
| Ride on the current lot's topic | In a timed sale that is the hot lot, so the owner would publish each of its versions twice |
| **A topic of its own** | One more watch for each page |

The topic's name is not a valid id, and its view is a `LotView` with no lot. So subscriptions, confirmation, merging and the paced sweep serve it unchanged, and
neither the ledger nor the router knows of it. Editions are counted where history is written, so a new kind of command that records a changed lot makes one
without further code. A shard on the first rules counts none, since the count is stored.

**Terms are pushed, lots are named.** A wrong total is the worst of these faults, and terms are small, so they travel in the message and need no read. An entry
can be large and most pages do not show it. A bare number would have every page read its whole list for one corrected word, so the message names the last 16
changes. A page that has missed more reads its list again.

**Spreading the reads.** A fixed spread is either slow in a room of ten or too short for the evening. The gateway knows its crowd, and allows 5 ms for each watcher on
the lane: 200 pages a second from each, about 5,000 a second for 300,000 over the cap of a minute. This was not measured under load. Meanwhile a page knows which entries are
outdated, and reads one before it lets a bid on that lot be confirmed. The console does not wait.

**The confirmation does not redraw itself.** A total that changed just before the press would be agreed to unseen. Confirm compares the total with the one shown,
and if they differ shows the new one and asks again.

**Adjustments** make no new version, because a closed lot's state is final and its price never falls. The entry gains `adjusted_hammer`. The gateway had gone on sending
`won` to the first buyer at each reconnect, so watched views now name the buyer as adjusted, and are ordered by their count of adjustments within a version. A bidder's
own list now includes lots that an adjustment gave them.

**Left as it is.** Terms are frozen at the close, not at the bid, so a new premium applies to maximums already left. Open pages say so; a bidder who is away is not told.

**A separate test.** Six clients that were written from the manual kept their own copies of a catalogue, on three ledgers and two gateways. Staff made 189 changes: titles, descriptions, new lots, lists of up to 400, re-offers and premiums.
The owner was killed three times and a gateway once, and the cluster was restored from an older backup. At all 42 checks every copy matched the ledger's, and no edition went back in 939 messages.
A stream's bid that named a lost edition, or a future one, got `lot_changed`. It ran once.
