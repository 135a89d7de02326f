# The console acted on keys that it half heard, or that fell on an unseen screen

**Found by.** A separately run test of the pages in Chromium, on a long catalogue and a slow link.

**How it showed.**

| Steps | Result |
|---|---|
| Open 1,500 lots at 5 Mbit/s | "Waiting for the saleroom" replaced the console for good. Its keys still acted, and sold a lot |
| Reload, and at once type `1200 Tab 11 B` | £200 was recorded |
| Type `Z Enter 320 Tab 11 B` at 300 ms of latency | The keys went into the dialog's reason, and the bid was never sent or mentioned |
| Have a bid refused at 1366 x 650 | The warning was below the fold |

**Cause.** The console already dropped a run of keys after a surprise, but only a refusal counted as one. Loading is another, and so is a dialog that stays open.
The blank screen came from wrapping a background read in the helper for start-up, whose timer replaces the page.

**Fix.** One rule: a key counts only if the console heard its whole run, and nothing in that run went otherwise than expected. The clerk is told of each key that does not.

- Keys are noted from the script's first line, and replayed as dropped once the console is drawn. Nothing hears a key from before the script, so the first second counts as a surprise too.
- A dialog that stays open, for an invalid field or a failed action, drops keys as a refusal does, and says so inside itself. So does a command's key that falls on its button or list.
- A console that is not in the page takes no keys, and background reads wait without touching the screen.
- Warnings stick to the foot of the window.

**Options that failed on paper.** Replaying early keys as commands would act on a lot that the clerk had not seen. Queueing keys behind a dialog would do the same once it closed.
A first draft told the console of failures from each correction's turn. That missed "Go to lot" and unreadable amounts, so every form now raises one event.

**Cost.** A key in the first second after a load must be typed again.

**Tests.** `e2e/unseen.js`. The older console tests now let that second pass.
