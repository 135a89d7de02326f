# Checking the saleroom's aids, other platforms and either/or bids

**Problem.** [The rostrum's aids](rostrum-aids.md), [other platforms](other-platforms.md) and [either/or and plus one](either-or.md) were built side by side, and merged with only some tests run again.
A separately run test listed what the manual promises for them, and tried that on three ledgers, two gateways and the receiver.

## What was promised, and what was seen

| Promise | Trial | Result |
|---|---|---|
| In an upgrade a request is done whole, or gets 503 `upgrading` | Each new write but the step and a message, with a new gateway before old ledgers, then with new ledgers and an old gateway | Held. A 0.6.0 gateway answers a platform's key with 401, and a 0.6.0 ledger answers a read of the running order with 400 |
| A key gives the same bytes | Files of 300 bids from 0.6.0 and from both mixed stages, sent again in format 6 | Held |
| One platform's bids compete, and count once | 30 pipelined on one connection, twice | Held |
| Promise 7 covers them | Three pipelined, against a hammer through the other gateway, on 39 lots | Held. All 19 that were 110 ms early stopped the hammer. Of 20 sent with it, 16 did, and 4 were refused whole |
| A file of bids counts once | Its gateway killed after 500 rows of 2,000, and the file sent again under the same key or a new one, to a timed sale and a sealed book | Held: 2,000 bids each time |
| Promise 7 covers a file | 2,000 rows, 150 ms before 1,001 lots ended. Once more with all ledgers frozen for 3.3 s meanwhile | Held. The closes waited 0.3 to 0.5 s, and after the freeze the ends moved |
| Notices are true | A client whose four either/or bids were outbid, dropped, won and never placed | Held. A platform's buyer with an email is told of their win too |
| A client never buys two | A restore from a backup, and a corrected paddle | **Failed**, twice |
| It all works from the pages | One sale in Chromium with a sealed book, charges by channel, a running order, a step, a call, a message, a platform and its results, and a ledger killed | Held. Four invoices were right to the penny |

## What was wrong

| Fault | Fix |
|---|---|
| A backup had Ada leading lot 1. She was then outbid and bought lot 2, which the books brought back. After the restore she would have bought both | A leader is checked at the close, the hammer and each challenge, as a seller who leads already was. The lot passes unless somebody outbids her |
| Correcting an either/or bid's paddle dropped its instruction, so the right client could lead two | It is refused. Joining the lot to a group of the same name would have been a guess |
| A corrected paddle took over a lead of 500 plus one, at 550, with a limit of 500 | The increment counts |
| A file that added Plus One to a standing bid was told that the client had the bid already | The refusal says what differs |
| A results file brought back an erased name, if the sale did not know the buyer yet | It leaves the name out |
| After a restore a platform's buyer had no name, and importing the results again changed nothing | They fill a blank that staff have not touched |
| An identity provider's user could take the id of a platform's bidder | Such a token gets 401 |
| Waiting bids could extend any number of closing groups in one entry: 20 in the test | A group counts as 100 lots of the entry's 200 |
| The console said that a client "has bought 2", of lot 2 | It says "lot 2" |

The simulator's first runs with both sets of features failed on two seeds. In one the check was wrong: it took 900 plus one for a bid under an ask of 1,000, and now counts the increment.
The other was a livelock in [past sales](../docs/past-sales.md). A round of a revival needed all of its 61 small packs at once, and each was sent back to the cold store before the last had come.
It looked like a loss at first, since every member reported the packs and none gave them. A round now logs the packs that it has.

## A timed sale's file in parts

A timed sale's file had stayed one entry, because promise 7 dates every row from the file's last byte, and because 0.6.0 has keys for whole files.

| Option | Verdict |
|---|---|
| Stage the file in the ledger, and place it in steps as a strike does | The sale would take no bids meanwhile, and it needs a new record |
| Have the ledger stop at 100 rows by itself | A command that an older gateway had in flight would lose the rest |
| Keep the gateway's hold on the sale's closes until the last part is routed | Chosen. A file that waits for room has that hold already, with ends that move once it has lasted as long as a call may |

The gateway goes on from however many rows its answers have judged, so a key from 0.6.0 still gets the whole file's answer. It splits nothing before format 6.
A sealed book's later parts had been sent with no hold at all, so no hammer waited for them. They now share this one.
A file that stops says how many rows were taken and refused, which may yet be, and that no later one was sent. The page counts the rows that the sale has already.

These are the slowest bids in six other sales, in ms, with the cluster and the driver on four cores of a busy machine and no prepared cache. The builds were not alternated.

| Three times on one cluster | Before | After |
|---|---|---|
| Import 2,000 either/or bids | 334, 18, 22 | 156, 142, 126 |
| A chain of 1,000 clients | 50, 47, 26 | 44, 27, 24 |

The 18 and 22 are probably of sales that shared no owner with the six, since those imports took 321 and 257 ms. In parts they took 581 to 1,320 ms. The chain's 300 ms did not come again.

A results file of 10,000 rows lost its gateway after 500. Sent again under a new key, it took 5.2 s and held the others for 160 ms, and each lot had one adjustment. A third copy took 1.7 s and changed nothing.

## Left open

- A file of 2,000 bids still holds other sales for up to 160 ms. The likely cause is its first command, which checks every row. That was not profiled.
- The book names the earlier of two equal sealed bids as its leader, although a later plus one will win at the opening.
- A buyer whom results name gets the house's next paddle, and the invoice shows that one.
- Broadcasters, and these features in a retired sale, were not tried on real processes.
