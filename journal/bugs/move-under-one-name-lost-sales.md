# A move to a store of the same name lost sales

**Found by** a separately run test.

**How it showed.** Only the S3 endpoint changed, and one sale had gone cold since the copy. The renewal passed, and the sale went with the old server.

**Cause.** Marks were tied to the text of `--archive`, and the renewal trusted them.

**Fix.** The renewal [has each owner read every cold pack](../reading-the-past.md#a-proof-reads-what-it-vouches-for).

**Cost.** It takes as long as that reading.

**Test.** `ColdStoreTest.aStoreUnderTheSameNameIsTrustedOnlyOnceItHasBeenRead`.
