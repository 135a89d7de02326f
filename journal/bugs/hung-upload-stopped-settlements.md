# One hung upload stopped settlements

**Found by** reading the S3 client's documents, and then shown by a separately run test.

**How it showed.** A store stopped reading one upload of 1.3 MB and answered all else. A sold lot was still unsettled after 90 s. An upload that fitted the socket's buffer timed out properly, so it showed in only one run of two.

**Cause.** `HttpURLConnection` times connecting and reading, but not writing, and a node writes one segment at a time. An answer that trickled had no limit either.

**Fix.** Each request runs on a virtual thread, with a deadline of 10 s and 10 s more for each megabyte. Interrupting such a thread closes the socket that it is blocked on.

**Limit.** A call to a folder on a server that has gone cannot be interrupted. The status reports it after 15 s.

**Test.** `StallingStoreTest`, whose upload is larger than any socket's buffer.
