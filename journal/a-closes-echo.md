# A close's echo

**Problem.** On 97 slow machines, four hot lots with 100,000 pages each shared 40 gateways. With no fault they closed 0.7 to 1.0 s late, and a last bid waited up to 1.4 s. One such lot alone closed 0.13 s late.

**Cause.** A page answered every close with a `join` of 48 lots, to give up the closed one and to watch the current one. All its watchers did so in the same moment. A gateway's [watermark waits for unread input](unread-input.md),
since any of it may be a bid, so every other close waited too. A real page in a longer sale also spoke again exactly 5 s later, when its list took in the next lot.

**Roofline.** A close needs no message from a watcher. Its outcome is pushed, and a live sale's page already watches the current lot.

| Option | Verdict |
|---|---|
| **Giving up a closed lot causes no `join`** | Its watch ends with the next one. This covers each hammer of a live sale, and each close of a lot that is only in the list |
| **Each page waits its own random time, up to 5 s,** before it watches the current lot, and that much longer before it refills its list | The link to the lot that closes next appears that much later. A page that turns to a lot that had already closed does not wait |
| Watch the current lot from the start | Rejected unmeasured. The hot lot is usually the current one, so each update would be sent twice |
| Let the watermark pass unread joins | Rejected. Under TLS a long message cannot be told from a bid until it is read |

## Measured

Two runs of `gavel load hard-close` shared one gateway, without TLS. One had 8,000 watchers. The other had 20 and 40 bids a second, and its lot ended 225 ms later. The gateway had one core, shared with a busy loop around the closes.
The cluster's build was the same throughout, and the old and new pages took turns. The machine was busy with other work, so the times are hints.

| Three runs of each | Before | After |
|---|---|---|
| Messages to the gateway (TCP segments with data), from 1 s before the first close to 1 s after | 8,781, 8,768, 8,796 | 2,489, 2,368, 2,413 |
| Their megabytes | 3.4, 3.4, 3.4 | 0.78, 0.72, 0.74 |
| The gateway's CPU in the second after it, ms | 760, 760, 770 | 470, 400, 390 |
| The second lot closed late by, ms | 1,220, 1,169, 1,224 | 8, 8, 9 |
| Its slowest receipt, ms | 1,258, 1,142, 1,255 | 241, 225, 237 |

In the second before the close the gateway used 160 to 300 ms. The lot that closed was in every page's panel, so this is the gain of the spread alone: the 8,000 joins are still sent, over 5 s. What the first change gains was not timed.

## What still speaks at a close

- The winner reads their bids, and joins again if their tab is hidden.
- A page joins at once if the next lot of its watch list is outside its screenful.
- If a whole screenful closes together and more lots follow, every page refills its list at once, since it has nothing else to show.
