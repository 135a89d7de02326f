# The clients dropped lots, an outbid and their own doubt

**Found by.** Two separately run tests of the clients. The last three, and `resume`, came from their reading of the code.

| Client | How it showed | Cause | Fix |
|---|---|---|---|
| JavaScript | Of 800 lots, those past 673 got no state and no `outbid` | The list was cut to fit one `join` | The rest follow as `watch` messages |
| JavaScript | `follow` with the current lot broke the stream | The gateway refused the whole `join` | It leaves out what cannot be followed |
| Java | A lead that was lost between connections was never reported | The stream joined another sale than its token's, so `signed_in` named nobody | `signed_in` then names the token's sale and bidder |
| Java | A command that was done gave 401 | The token expired before the copy, and the open first attempt was not counted as doubt | Open and cancelled attempts are |
| JavaScript | With one `Http` for two sales, a board said `won` of a lot that was lost | Both sales' bids went on one stream, which then got both sales' notices | A stream carries only its own sale's bids |
| JavaScript | A struck bid was shown as `carried` | `bid_dropped` was thrown away. The pages hid that by reading the bidder's list | The board and `onnotice` get it |
| Both | A long poll of a quiet feed ended in "no answer" | The timeout was fixed | It is longer by `wait_s` |
| JavaScript | After a 401 and a new token, `resume` did not ask what became of the bid | Only a new `Outbox` found it in storage | The same one keeps it |
| JavaScript | A command could be called "not recorded" when it may have been | An attempt that failed while its copy was open was forgotten | Doubt is noted as each attempt ends |
| JavaScript | A lot that the ledger had lost was shown as current | A 404 cleared the warning and kept the state | It stays stale |
| JavaScript | The board led on to a re-offer that a recovery had lost | Its links were only ever added | A newer state without the link removes it |

**Options.** A second `join` would end the first one's watches, and only a `join` can follow, so a hidden tab watches what does not fit.
The Java client could have joined a led lot's sale first, or trusted an unchanged token. The first fails when a scout's connection is taken over, and the second after a renewal.

**Cost.** With over about 670 lots, each change of the list sends the rest again. The Java fix needs a gateway of 0.6.0.

**Tests.** `test/watches.test.js`, `test/calls.test.js`, `test/board.test.js`, `e2e/notices.js`, `LotStreamLeadTest`, `StreamJoinTest` and `GavelClientTest`.
