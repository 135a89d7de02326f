# The feed refused its own cursor in a large cluster

**Found by** a separately run test of the houses' connectors.

**How it showed.** With a house's sales in 360 shards, its cursor had 4,158 characters and got 400, for good.

**Cause.** A cursor has a position for each shard, and a request's first line may have 4,096 bytes.

**Fix.** A long cursor is deflated, and `POST /v1/events` takes any cursor in its body. Short ones are unchanged, so gateways of 0.5.0 read them.
A longer first line would not have passed a proxy, and a reader's positions cannot be made smaller without the ledgers keeping something for it.

**What is left.** Beyond several hundred shards a reader must use the `POST`.

**Test.** `FeedCursorsTest`, and `HouseApiTest.theFeedTakesItsCursorInABodyToo`.
