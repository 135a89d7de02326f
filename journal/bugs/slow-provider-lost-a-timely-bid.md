# A slow provider lost a timely bid

**Found by** a separately run test.

**How it showed.** The provider took 3 s to serve a new key. A bid that was 200 ms early got 503, and its retry found the lot closed, at a gateway and a broadcaster alike.

**Cause.** Closes waited for 2.3 s, while a fetch may take 10 s.

**Fix.** [Closes wait for the fetch](../bids-that-await-a-verdict.md), and ends move if it brings a new key. The manual now also says that broadcasters need `--identity-provider`.

**Tests.** `KeyWaitApiTest.closesAwaitASlowFetchAndEndsMoveOnlyIfItBringsANewKey`.
