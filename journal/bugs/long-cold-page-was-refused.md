# A long page of a cold sale was refused again and again

**Found by** a separately run test.

**How it showed.** A page of 1,000 events got 503 up to eight times in a row from a healthy cluster.

**Cause.** A long read sees only what the database has, and a fetched pack waited up to a second to be written.

**Fix.** That write is hurried, as it already was for a pack from a member.

**Cost.** One more write for each burst of fetches. A page that needs many packs from a slow store may still need a retry.

**Test.** `ColdStoreTest.aLongPageComesWithoutARetry`.
