# Notices when the page is shut

A timed sale's bidders learnt nothing once they shut the page. The aim: none lost in a crash, none untrue, one in a storm, and an outbid notice at the SMTP server within 5 s at p99, at 1,000 a second.

## Where it runs

| Option | Why not, or why |
|---|---|
| In the shard's owner, like webhooks | Exactly the ledgers' durability, but a logged command for each notice, on the log that carries bids |
| A receiver of webhooks | A webhook sends one event of a sale at a time, and cannot keep up with a storm |
| **A process that reads the feed** | Pages of 1,000 events, and nothing written to the cluster. It needs a disk of its own |

It signs its own viewer's token from the cluster's secrets. A token in a file would expire some night, and the links that stop notices need a secret that gateways know. The cost is that a house cannot run it without its operator.

## How it knows what is true

The first design kept each lot's leader and status from the feed. That must copy the rules for strikes, pauses, gaps, adjustments and recoveries, and is wrong whenever the reader is behind. Erasures and profiles are not in the sales' feed at all.
So events only nominate: they put a row with no words in an outbox. The sender reads the profile and then the lot, and words the notice from that. A `history_lost` then needs no code.
The price is two reads for each notice, or three if the profile has no email.

The cursor and the rows of its page are one SQLite transaction. A row goes only after the server's answer, in a batch every 50 ms, so a crash repeats about that much. The id is a hash of the row's first cause, which later events leave alone.

## Storms

| Rule | Fault |
|---|---|
| One notice for each lot, ever | A bidder who comes back and is outbid the next day hears nothing |
| One in ten minutes | Outbid at 18:50, back at 18:52, outbid at 18:55: the second comes after the close |
| One a minute | Ten in a ten-minute contest, to someone who is at the page |
| **The first after 1 s, and for ten minutes only one that has stood for a minute** | Someone who is outbid again in the last minute is told only that they lost |

## Opting out

The choice is in the profile, and not in the notifier's file, so that it is replicated and the pages can show it. A save that leaves it out keeps it, or an older page would undo it.
Many bidders have a token for one sale only, and an address may not be its giver's, so the link in a notice works with no sign-in. Opening it changes nothing, since scanners do that.

## Figures

`ONLY=Notices bench/features 500` outbids 1,000 bidders a second for 20 s, each on another lot, and times each notice from when its bid was due to be sent.
Three ledger nodes, the gateways, the notifier, the bidders and the mail server shared three cores of a busy machine, with `GAVEL_PREPARE=no`. The mail server was the benchmark's own, on loopback, and stored nothing.

| The notifier | The machine's load, on 32 cores | p50, ms | p99, ms |
|---|---|---|---|
| As first written | 8 | 1,048 | 1,434 |
| The same | About 25 | 4,959, 5,008, 4,996 | **5,942, 6,052, 6,315** |
| Senders that never wait for the outbox's lock | 33 | 5,687 | **6,508** |
| That, with only the quick compiler | 32 | 3,348 | 3,888 |

The guess that senders were waiting behind the outbox's syncs was wrong. The three cores were full, and the notifier took 1.24 of them while it warmed up, against 0.84 with only the quick compiler, which is now its default.
So the aim was met in two runs and missed in four, all of those four with the former default. No run had an idle machine, a warm notifier or TLS.

One second of each is the deliberate wait. A message takes four round trips, so 16 connections to a server 20 ms away carry about 200 a second. That is arithmetic, and was not measured.

## Found on the way

The mailer gave a server 2.5 s to answer, which suits a visitor who waits for a link. With retries it would send a message for ever to a server that takes 3 s to confirm each. Kept connections now wait two minutes.

A sealed bid that is beaten at the opening earns a notice, since its receipt said only `held`. The first rule for that sent it again after each strike, which carries the mark `was_held` over.
