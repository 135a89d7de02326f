# A clerk's bid for a client ignored `Edition` and `Max-Total`

**Found by** a separately run test of the HTTP interface against its OpenAPI document.

**How it showed.** A bid for one chair, with `Max-Total: 100`, was saved after the lot had become twelve and the premium had risen. The client was charged 1,500.

**Cause.** One route takes both kinds of bid, and only the bidder's half read those headers.

**Fix.** Both halves read them in one place, and the rule is the one that a bidder's own bid meets.
They travel in a new field, `client_saw`, which a key's digest leaves out. The fields that a bidder's bid uses would not do: a ledger of 0.5.0 would ignore them, and would count `Made-Ago` as part of the request, so each retry would be `key_reused`.

**Cost.** Until an upgrade from 0.5.0 is complete, a client's bid with one of these headers gets 503 `upgrading`.

**Tests.** `ClientBidsApiTest`.
