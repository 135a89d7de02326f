# A provider that trickled its answer kept a sign-in thread for good

**Found by** a separately run review. A separately run test saw the encrypted token.

**How it showed.** In a test, a token endpoint sent a byte every 0.1 s, and the sign-in never ended. A house has 32 such threads. An encrypted ID token got 500.

**Cause.** The library times each read, and not the call. It gives no claims for an encrypted token.

**Fix.** Each call runs on a virtual thread that is interrupted after 7.5 s, as mail does. Both cases get 503 `provider_unavailable`, and the log says why.

**Cost.** None that was seen.

**Tests.** `CodeFlowApiTest.aProviderWhoseAnswerNeverEndsIsHungUpOn` and `anEncryptedTokenIsTheProvidersFault`.
