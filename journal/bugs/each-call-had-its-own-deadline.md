# A sale's PUT got its 503 after up to 4.6 s

**Found by** a separately run stress test, three times.

**Cause.** The request reads the sale twice and then writes it, and each call waited its own 2.3 s. A ledger that answered the first after 2 s and then fell silent
gave 4.3 s in simulated time. A lot's `PUT` and `GET` of the owner gave the same, so the fault was not one route's.

**Fix.** A request's commands and queries count from when it was read. Work that is long by nature puts the deadline off: each step of an import, each page of an
export or invoice, and a wait for an import or a worker. One deadline for those too would fail every large file.

**Cost.** A request whose calls together take over 2.3 s now gets a 503, where it might have succeeded late.

**Test.** `DeadlineApiTest`.
