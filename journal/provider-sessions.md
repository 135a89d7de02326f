# A provider's five-minute token

**Problem.** A house signs a bidder in with a link that holds its identity provider's token. The link stays in the browser's history, so the token should be short, and many providers give five minutes.
The page then signed out after five minutes, and so did a clerk's console.

| Option | Verdict |
|---|---|
| The page renews it in a hidden frame | That needs a client registered at each provider, and third-party cookies, which phones block |
| The link also holds a refresh token | The long-lived secret is back in the history |
| Gateways take an expired token on a stream that it opened | A reload or a reconnect still signs out |
| Sessions that renew themselves | A stolen one never ends |
| **The page exchanges it once for a token of Gavel's** | Chosen. It alone was built |

The new token names the same person and role, and keeps the old one's date, so revocation needed no change. It is signed and not stored, so the exchange costs no ledger anything, and only a provider's
bidders make the further request. A bidder's lasts a week, as a timed sale does. It was for one sale, until [signing up](signing-up.md) needed one for the house. Staff get 12 hours. Both lengths are judgements.

The cost is that closing an account at the provider no longer ends a page's sign-in within minutes, so the house must revoke it too. Tying the session to the provider's key was rejected, since
each routine change of keys would sign everyone out. A house's own page, which can ask its provider again, uses `stream.renew` and needs no session.
