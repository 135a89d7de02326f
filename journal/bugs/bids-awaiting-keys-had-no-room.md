# HTTP bids that waited for a provider's keys could hold any amount of heap

**Found by** a separately run test of the gateway, by reading.

**How it showed.** With the provider down, eight clients sent bids of 250 KB under a key that it had not shown, and hung up after each. At about 500 a second the
gateway's live heap rose from 8 to 288 MB; under a plainly bad token it stayed at 10. The heap held 2.3 s of whatever could be read, and such a token can be forged.

**Cause.** A body's room is given back when its connection closes, but the bid [waits on](bid-refused-for-missing-keys.md), as it must for a client that has half
closed. Only streams' waiting bids were counted.

**Fix.** A gateway's waiting HTTP bids share 128 MiB, counted with their headers. That holds a browser's bid from each of its 19,000 connections. The excess gets
`keys_unavailable` at once. The same run now stays at 142 MB.

**Cost.** Forgers who send 56 MB a second can fill the room, and a true bid under a key that is still being fetched then gets its 503 without waiting. Bids whose
tokens can be checked take no room.

**A wrong guess.** Pipelining was thought to put hundreds of such bids on one connection. Only a bid whose token has been checked goes ahead, so it is one.

**Test.** `KeyWaitApiTest`.
