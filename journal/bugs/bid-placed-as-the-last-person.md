# One person's bid was placed as the last person's

**Found by.** Separately run tests of the pages and of the stream's protocol.

## On a device

**How it showed.** Alice signed in at one gateway's address, and Bob at another's. Her tab stayed signed in, and a tap bid in her name. A tab whose token had expired kept her invoice on show.

**Cause.** A browser keeps a store for each address. A sign-in called on the others only if it found someone else's token in its own, to spare a crowd's arrival. A token that got 401 could not say whose it was, and was left.

| Option | Fault |
|---|---|
| Always call on every gateway | Each arrival in a storm would open a connection to each. It also fails if one is down at that moment |
| Keep every token at one address | Nobody could sign in while that gateway was down |
| **A cookie for the domain names the house's last bidder** | It does not cross domains, and a bidder's id goes with requests for `/sales/` in that domain |

**Fix.** A page gives up its token if the cookie names someone else, when it loads or gets the focus. A sign-in that replaces another name also calls on the other gateways, as before.
The cookie names the address that wrote it, so that another cluster in the domain signs nobody out. An ended token's holder is read from its claims.

An earlier entry rejected a cookie because it needs a configured domain. It does not: the browser refuses public suffixes, so the page tries each suffix from the shortest.
The first draft wrote the cookie after checking the new token. Another tab could reload in between, and throw that token away, although its link worked only once.

**What remains.** Gateways on different domains share neither cookies nor frames' stores. Only taking the whole tab through each of them would reach those, and a dead one would strand it. That was not built. A sign-out used to claim success there, and now links to each such address.

**Tests.** `e2e/identities.js`, where the case of two domains is expected to fail. They use two ports of one host, in Chromium.

## On a stream

**How it showed.** Ann's stream sent Bob's token in an `auth` with an unknown field, or in a `join` with a bad lot id. It got 400, and Bob's bid behind it was saved as Ann's.

**Cause.** Only a failure of the token's own check signed the stream out, and these messages failed before it.

**Fix.** Any refused message that is an `auth` or has a token signs the stream out. One that cannot be parsed does so if its text has the word "token". Other mistakes leave the sign-in alone.

**Test.** `StreamSignInTest`.
