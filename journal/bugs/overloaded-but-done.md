# A command that had been carried out was answered "not recorded"

**Found by** a separately run test of the clients.

**How it showed.** With the room for large bodies used up, a confirmation got 503 `overloaded`, and the lot was sold.

**Cause.** Any answer that found no room was replaced, in the belief that only reads and refusals are large. A lot's entry or a sale's terms
can be.

**Fix.** Only the answer to a `GET` is replaced.

**Cost.** The answers to commands may overdraw the budget, by one for each connection.

**Tests.** `LargeAnswerTest`.
