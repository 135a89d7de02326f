# A dry run's changes could take any amount of a gateway's heap

**Found by** a separately run test of heavy requests, by reading. No gateway was seen to stop.

**Cause.** A change names the old title and consignor in full. So a short file against 100,000 long lots could bring back 600 MB, which nothing counted.

**Fix.** The changes take the same room as exports and invoices, at four times their encoded size. Without room the dry run gets 503 `overloaded`. Those of a caller who has left are dropped.

**Cost.** A dry run whose changes exceed 64 MiB cannot pass, and its file must be split. After a refusal, the sale's next import waits up to 10 s.

**Test.** `FilesAndEditsApiTest.aDryRunsChangesTakeRoomAsALongAnswerDoes`.
