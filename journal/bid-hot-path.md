# What one bid costs the rules

**Problem.** One thread applies all of a shard's bids, and the goal is 250,000 accepted bids a second on
one lot, or 4 µs each. Throwaway prototypes measured before the build reached 123,000 to 178,000 with a
RocksDB look-up and two writes a bid.

**Built in from the start.** Sales, lots and bidders stay decoded in bounded caches, and each that an
entry changes is written once at its end. History is written in chunks of up to 128 events. A spending
limit is a running sum in the bidder's record, which is written anyway for the count of keys. The index
behind "my bids" is written only when a bidder moves to another lot. An extension leaves the timer alone.
That left one look-up and one write for the key, and one write for each distinct bidder in the entry.

**Measured** with `experiments/rules-speed/run.sh bids` and `rules-alone`: one thread over the real store,
no log or network, entries of 256 bids with random UUID keys, approval and limits on, the lot in its soft
close. Other builds held the 32-core machine at a load of 30 to 45, so the figures are rough, and are
given as that thread's CPU time for each bid. Each pair of variants ran side by side.

| Variant | 20,000 bidders, three rounds | 300,000 bidders | 1 bid in 20 accepted |
|---|---|---|---|
| Look every key up | 9.9, 10.4, 9.0 µs | 17.2 | 10.7 |
| Ask RocksDB's `keyMayExist` first | 10.3, 9.8, 9.9 | 15.9 | 9.2 |
| Look every key up | 9.9, 11.0, 11.2 | 15.5 | 11.3 |
| **Keep each bidder's key hashes in memory** | 7.2, 8.1, 6.8 | 14.2 | 6.3 |
| A store that drops a bid's reads and writes, four rounds | 4.7, 5.3, 3.6, 2.9 | | |

**The wrong guess** was that a miss in a Bloom filter is nearly free. The profile put about 3 µs in
RocksDB's `get` and about 1 µs more in the two sorted maps of unwritten changes in front of it. The next
guess, that the Java binding was slow to report a miss, was wrong too: `keyMayExist` changed nothing.

**Chosen.** A bidder who is read from the store with no keys yet gets a table of key hashes, which is
complete from then on. A hash that is absent proves that the key is new. A hash that is present, or a
bidder who had keys when last read (after a restart or an eviction), costs the look-up as before, so the
table cannot change an answer. Followers apply the same bids, so a new owner has it ready. One filter for
the whole shard was rejected on paper: it must be sized in advance, for every shard, and fills up.

**Where it stopped.** 120,000 to 144,000 bids a second on that busy machine, which is short of the goal.
About half of what remains is the rules, mostly protobuf encoding and decoding, and most of the rest is
inserting into the store's sorted map. With more bidders than the cache's 65,536, each bid also reads its
bidder back, and the table is lost.

## The step, exactly

[The manual](../docs/rules.md#a-bid) teaches this by example. It is stated here for whoever writes a second judge of it, as the checkers do.
`next(x)` is the first rung above x, or under a sale's own table x plus its step.

A lot has a price P, a leader with a secret maximum M, an opening price O and perhaps a secret reserve
R. The ask is O before the first bid and `next(P)` after it. A bid of m is `exact` or `max`, and is
resolved in one step:

1. A known key gets its stored answer.
2. It is refused as `closed`, `not_open_yet`, `hammered`, `not_on_block`, `paused`, `lot_changed`, `own_lot`, `not_approved` or
   `over_limit`, in that order.
3. From the leader, if on the ladder: a maximum above M replaces M, and an exact bid above M that
   meets an unmet reserve makes M and P equal to m. Anything else is `already_leading`.
4. From anyone else: `too_low` if m is under the ask, then `off_increment` if it is off the ladder.
   Otherwise M is first [cut](../docs/rules.md#maximums-left-earlier) to what the leader may still bid.
5. The first bid leads, at the ask if it is a maximum and at m if it is exact.
6. If m > M the lead changes, at `min(m, next(M))` for a maximum and at m for an exact bid.
7. If m <= M the leader stays, at `min(M, next(m))`. The bid gets a receipt that says `outbid`.
8. If P < R <= M, then P becomes R.

The version rises with each change that watchers can see, and only then. A leader who raises a maximum
without moving the price changes neither the version, the count of bids nor the clock. `reserve_met` is
true for a lot with no reserve.
