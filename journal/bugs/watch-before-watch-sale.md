# A JavaScript stream that called `watch([])` before `watchSale` never went stale

**Found by** a separately run test of access and limits.

**How it showed.** It stayed on a gateway that reached no ledger, heard no edition, and had `stale` false.

**Cause.** Only a lot's watch is said to be stale, so a stream with editions and no lots watches the current lot. Only `watch` saw to that.

**Fix.** `watchSale` does too. That makes a short watch of the current lot common, so a state that arrives after it has been given
up no longer sets `board.current`.

**Tests.** In `stream.test.js`, "a sale that is watched after its lots are given up" and "the current lot is forgotten".
