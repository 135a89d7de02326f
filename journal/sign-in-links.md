# A sign-in link works once

**Problem.** A bidder's link carried their 30-day token. The page took it out of the address at once, which cleans the back button but not the browser's list of
visited pages. After one visit, Chromium's `History` database still held the address with its token. A sign-out button alone would have been for show, with the token one click away.

| Option | Fault |
|---|---|
| Hide the visit, by `replaceState` or a redirect | A page cannot edit the browser's history, nor the email that held the link |
| A link that lasts minutes | Houses send links days ahead |
| A code to type | Either too long to type, or short enough to guess |
| **A link that is exchanged for the token, once** | |

Gateways keep no state, but a sale's log already gives each key one answer. The link's random id is the key and a random name for the device is the body, so the
first device may retry through a failover, and any other gets `key_reused`. No new record was needed. Links are signed with a key that differs from the tokens', so neither passes
for the other.

**Costs.** A second device needs a second link. Signing in needs the sale's quorum. A button must be pressed first, or a mail scanner would spend the link
(bugs/scanner-spent-a-link.md). That leaves a live link in the history of anyone who does not press it. A restore or a vouch [ends the links that are unused](bugs/restore-revives-link.md). Signing out removes
the token from the device and does not revoke it.

`#token=` remains, for identity providers and programs, whose tokens can be as short-lived as they like.
