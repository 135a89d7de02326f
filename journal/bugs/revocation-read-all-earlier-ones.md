# Each revocation read all of the person's earlier ones

**Found by** a separately run test of heavy requests, by reading. Its 2,704 revocations of one bidder failed no bid.

**Cause.** A revocation is dated after the person's last, which was found by a scan from the first, inside the logged command.

**Fix.** Only a date at or after the entry's stamp can matter, so the scan starts there. Every result is the same, so no format is involved, and it costs nothing.

**Test.** `RevokingTest.aNewRevocationIsDatedWithoutReadingThePersonsPastOnes`.
