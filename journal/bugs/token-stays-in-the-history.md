# A token in an address stays in the browser's history

**Open.** **Found by** reading, and then shown in Chromium 156.

**How it shows.** The page takes `#token=` out of the address at once, so Back does not find it. The browser's list of visits still has the whole address, and the next user of the device can open it until the token expires.

**Cause.** A browser records a visit before any script of the page has run.

Seven ways were tried against a stub server, and the profile's `History` database was read afterwards. Every one left the token there.

| Way | Result |
|---|---|
| `history.replaceState`, as the pages do | Both addresses are kept |
| The same, with `Cache-Control: no-store` | The same |
| `location.replace` to another fragment, or to another document | The same |
| `navigation.navigate` with `history: "replace"` | The same |
| A redirect by the server to an empty fragment | The same |
| Serving the page with status 404 | It is kept, though marked as hidden. Every sale's page would be an error to proxies and monitors |

So only a secret that is useless by then is safe. A `#link=` works once, and a house that has staff's token can ask for one in place of sending its own. Spending a house's own token at its first use would break its programs, which use the same token for the API.

**Test.** "a token in an address is not left in the browser's history", in `clients/web/e2e/identities.js`, is expected to fail.
