# Checking sign-up and sign-in

A separately run test read [the code](signing-up.md), and tried it on three ledgers and two gateways as processes. It used mail in a folder, npm's `oidc-provider` and Chromium. The machine was busy, so it timed nothing.

## What broke

**The next person at a device was signed in as the last, with one press.** A sign-out left a note that the provider must ask who it is, but in the store of one gateway's address.
Eve signed out at one gateway, and "Sign in to bid" at the other was Eve again. By reading, the same held for an admin, and a sign-in to one house cleared the note for all. No note was left either when a link from staff ended the last person's sign-in.

| Option | Verdict |
|---|---|
| Always send `prompt=login` | Nobody would be signed in by the session that they have at the house's own site |
| Write the note in each frame that a sign-out opens | It fails while that gateway is down, and staff's sign-out opens none |
| **A cookie for the domain, which names the houses that have asked since** | Chosen. The window that signs a bidder out on another domain sets it there |

Staff's sign-out still reaches no other domain. `sign-up.test.js` failed first for the bidder at another gateway, and then for the link. It covers staff too, but neither two houses nor two domains.

**Other details under the same key got 200, and were not saved.** They now get 422 `key_reused`. An empty profile cannot be told from an erased one, so its key still passes.

**`a@b_c.example` got 503 `mail_unavailable`,** as if the mail server were down, since the mail library refuses what Gavel's own check allowed. It now gets 400.

## What held

| Tried | Seen |
|---|---|
| A lot's link to a first bid, by provider and by email | The browser's stories pass |
| A link twice, in another sale, in another house, or as a token | 409, 401, 401, 401. It works at the other gateway |
| A changed state, nonce or return address, and a code twice | No sign-in, and the page says why |
| A provider's account that claims another's address | Another bidder, with another paddle and profile |
| A bidder asks for a token, a session, staff's lists or a profile by id, or bids in another house | 403 each |
| A provider with no `staff=yes` names an admin | Refused |
| Revocation | The token and an older link get 401, and a newer link works |
| A bar, and then the address in capitals | The same bidder, still barred |
| Erasure | The profile and the registration's name are empty, and a late save gets 409 |
| Addresses with line breaks, lists, names, 300 characters or letters beyond ASCII | 400 |
| Names with a zero, half a surrogate pair or 201 characters | 400. Markup stays text on the bidder's page, and `=1+1` in the results' CSV |
| A known and an unknown address, and one past its limit | The same answer |
| The owner of the profiles' shard killed while four clients registered | 377 registrations with 377 paddles, and each profile at revision 1 |
| A sale under the profiles' id | 400. The id is in no list of sales and not in the feed |
| A roll from 0.6.0, probed after one gateway, one ledger and all the ledgers | Saving a profile or `first_online_paddle` gets `upgrading`, and paddles go 1, 2, 3. At format 6 both work, and the next is 5000 |
| Sign-up off | `GET /v1/gateways` has no `sign_in`, and asking to sign in gets 404 |

## Left as it is

- `gavel status` and `GET /v1/cluster` count a house's profiles as a sale. A save that gets `upgrading` already places them.
- A gateway of 0.6.0 takes an emailed link, but gives a token for that sale alone.
- A link that was mailed before sign-up was turned off still works for its 30 minutes.

## Not tried

A link after its 30 minutes, which only `EmailedLinkApiTest` covers. Also a real SMTP server, Firefox, cells, a restore, and a roll under load or with the replicas compared.
