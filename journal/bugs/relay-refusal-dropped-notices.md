# A mail server that refused the sender made the notifier drop every notice

**Found by** a separately run test of 0.7.0, with four more faults of the same kind.

| What the outside did | What Gavel did |
|---|---|
| Each `RCPT` got `530 Authentication required` for a few seconds | Ten of ten buyers were never told that they had won |
| The final dot got `550 5.1.1` | The notice was offered again every 30 s for ever, and each try rested a sender |
| A mail server took 3 s to confirm | One mailbox got 30 sign-in links in 30 s, each answered 503 |
| A text hook sent headers and no body | Sixteen such calls stopped all texts for good |
| An address had an accent in its domain | Nothing was sent, and nothing logged |

**Cause.** A call to the outside could end only as "drop" or "try for ever", by the mail library's guess, and had a timeout for each read but no deadline.

**Fix.** Every such call has a whole deadline, and one `Handover`: sent, refused for good, or unconfirmed. Anything else is the service's fault, and is tried for five days.

- Only an answer about the mailbox is final: an enhanced code of 5.1.1 to 5.1.6, 5.1.10 or 5.2.1, to `RCPT` or the dot. A bare 550, 551 or 553 is too, unless it speaks of relaying, authentication or the sender. That is a guess at text, but some servers refuse to relay with a bare 550.
- A sign-in link that is unconfirmed counts as sent, and keeps its place in the mailbox's allowance. A notice is repeated, under the same id.
- The mail library has no whole deadline, and its `close` waits for the call in hand. So a message is sent on a virtual thread, whose interruption closes its socket.
- Senders rest only after 16 failures in a row, so a few notices that nobody takes slow no others.

**Tests.** `RefusalsTest`, against a scripted server; `TextHookTest`; `NoticesTest`.
