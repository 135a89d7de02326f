# The receiver's balances failed once a sum passed 2^63

**Found by** a separately run test.

**How it showed.** `GET /v1/balances` gave 500 for that sale from then on.

**Cause.** SQLite's `sum` fails on overflow.

**Fix.** The upper and lower 32 bits are added apart and joined in a `BigInteger`, which is exact for 2^31 postings to an account.

**Test.** `ReceiverTest.aBalanceMayPassSixtyFourBits`.
