# A retry of a house's write was known only by its bytes

**Found by** a separately run test of the houses' routes.

**How it showed.** A bar was sent again under its key with its two fields swapped, as a program that restarts may send them. It got 422 `key_reused`, though the bar stood.

**Cause.** The directory keeps a digest of the body as it came. A sale's commands are digested after they are parsed, so they never had the fault.

**Fix.** A request with another digest is still a copy if it asks for what was recorded: the same subject, values and reason, and a new secret only if one was made.

**Not chosen.** A digest of the parsed request would not match those already stored, and a gateway of 0.5.0 would then refuse an exact copy.

**A regression,** found by a separately run test. `replaces` was added at the same time and was not compared, so adding it under a used key got 200 and did nothing. Each new field must join the comparison.

**Tests.** `HouseApiTest.aRetryWithItsFieldsInAnotherOrderGetsTheFirstAnswer` and `aWriteThatWouldDoSomethingElseIsNoRetry`.
