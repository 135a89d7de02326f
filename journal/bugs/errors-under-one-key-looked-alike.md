# Two bids under one key got errors that looked alike

**Found by** reading the stream's protocol.

**How it showed.** A stream's answers come in any order, and an error named only a bid's sale, lot and key. With two amounts in flight under one key, a client could not tell which had been refused as `overloaded`, or as `key_reused`.

**Fix.** An error repeats the bid's `amount`. The quick refusal copies it too, and leaves a bid to the parser unless its amount is plain digits.

**Cost.** About 15 bytes in each such error.

**Tests.** `StreamOrderTest.errorsUnderOneKeyNameTheirBidsAmounts` and `QuickRefusalTest`.
