# The page said "won", "leading" or "outbid" when the opposite was true

**Found by** separately run tests of the clients and of the bidder's page.

**How it showed.** A leader whose maximum of 500 had been cut, and whose token had expired or link had dropped, read "You won this
lot for £160" of a lot that another bought. A leader whose maximum came from another device was told that she was outbid. After a
cut and a lower bid, the page went on naming the old maximum.

**Cause.** `Board` worked the standing out by comparing the price with the highest amount that it had seen. That holds only if the
device knows the maximum, and the maximum is whole. The stream also dropped `token_expired`.

**Fix.** A client that sends `explicit` gets a `standing` ahead of a watch's first state, and ahead of any state that changes it.
It holds for later states until the next, or until an error about the token, which the gateway now writes ahead of the state too.
The board keeps only the server's word with its version, and says `unknown` of any newer state. The page then reads the bidder's
own bids, which is also how it works against an older gateway. A sold lot named by an edition is unknown until that list is read
again. The amount shown is the latest bid's.

**Cost.** One small message for each watch, and one for each change of lead. One flag is tested for each state written to other
clients. A maximum raised on another device [needs a poll](maximum-raised-elsewhere.md).

**Tests.** `StreamStandingTest`; board.test.js and stream.test.js; in the browser, "a leader whose token has expired" and "a
maximum that was raised elsewhere, or cut".

**What did not work.** Three designs were dropped on paper. A standing with every state doubles the fan-out to signed-in pages. A
new field in `auth` makes an older gateway refuse the token. Sending standings unasked hands older Java listeners a notice that
they do not know.
