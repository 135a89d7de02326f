# Self-made accounts multiplied the rates, and filled shared memory

**Found by** reading, when [sign-up was built](../signing-up.md#limits-that-trust-a-token).

**How it showed.** In tests, 200 accounts were let place 200,200 bids at once. One house's accounts also took all the room for watches, and another house's bidder was refused.

**Cause.** Both limits trusted any token.

**Fix and cost.** See [limits for accounts that cost nothing](../free-accounts.md).

**Tests.** `BidRatesTest.selfMadeAccountsShareWhatTheySendBeyondAHumansPace`, `ScreenTest.oneHousesAccountsLeaveRoomForItsBiddersWithReceiptsAndForOtherHouses` and `PlacesTest.oneHousesAccountsLeaveOthersRoomForTheirBuffers`.
