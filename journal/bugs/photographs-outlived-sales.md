# Photographs were public in a draft, and after their sale was deleted

**Found by** reading the manual against the promises.

**How it showed.** A photograph's address answered anyone, though its only sale was a draft or had been deleted.

**Cause.** An address names no sale, and nothing recorded which sales use a photograph.

**Fix.** The store has a small object under `uses/` for each sale that uploads a photograph or saves its address. A gateway serves it to anyone while one of those sales is published, and to the house's staff while one is a draft.
Nothing is deleted, so a missing record loses no photograph: sending the folder again brings it back. A photograph with no record of its first upload stays public, since an older sale may show it.

| Option | Verdict |
|---|---|
| Sign each address as its lot is read, with an expiry | A house's own site keeps addresses, and its pictures would break |
| Name the sale in the address | Anyone could name another sale. A lot that is carried to the next sale would lose its pictures with the first |
| Delete what no lot names | A wrong count loses a photograph for good |
| **Record uses beside the photograph** | Built. Addresses and formats stay as they were |

The earlier objection, that an `img` sends no token, was wrong for Gavel's pages: none of them shows a draft's photographs.

**Cost.** An upload writes two more objects to each store. A gateway lists a photograph's uses once, and reads each sale once a minute, so a deleted sale's photographs last up to a minute more, and longer in a cache.
While the ledgers are down, a gateway that has not yet read the sale answers 503. A save that brings an address from another sale waits for the store, and gets 503 while that is down. Other saves do not ask it.

**Left.** The files stay in both stores and in backups. A gateway that finds its store emptied serves the archive's copy to anyone, until it restarts or forgets that photograph. A gateway of 0.7.0 records no use.

**Test.** `PhotographAccessTest`.
