# One forger could fill the room for bids that await a provider's keys

**Found by** reading, as the cost of [giving them a room](bids-awaiting-keys-had-no-room.md).

**How it showed.** After 128 MiB of bids under forged tokens, a true bid under a new key got 503 at once, with no time back.

**Cause.** The room was first come, first served.

**Fix.** No sender may hold more than four times what is left (`KeyWaitRoom`), over HTTP or on streams. A sender is an address, or a person whose stream has signed in before.

**Cost.** The rooms are a quarter larger, so that one address has as much as before. A smaller share was tried, and did not hold a browser's bid from each connection behind one address.

**What is left.** Forgers who share the bidder's address, or have many addresses, can still keep her out of the room. Her retry [is now in time](forger-lost-a-neighbours-bid.md), which we first thought impossible.

**Test.** `KeyWaitApiTest.forgersLeaveRoomForABidFromAnotherAddress`.

## Across houses

Forgers with many addresses filled the one room of all houses. Each provider's house now has a room of the old size, within a total that is a quarter larger (`KeyWaitRoom`). Gavel's own tokens have one more.
One level of shares by house was weighed first. It would have let two addresses fill a house's part, where it now takes more than three.

**Cost.** Up to 40 MiB more. Forgers can still name a house's provider, and nothing tells their tokens from a true one until the keys come. Her retry is in time, as above.

**Test.** `KeyWaitApiTest.forgersWithManyAddressesLeaveRoomForAnotherHousesBids`.
