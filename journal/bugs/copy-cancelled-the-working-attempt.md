# A copy's 503 cancelled a bid's working attempt, again and again

**Found by** a separately run test of the clients.

**How it showed.** With one gateway slow and the next full, a saved bid had no receipt after 30 s in either client.

**Cause.** Any answer ended a round and cancelled its other attempts, and with two gateways the next round was the same.

**Fix.** The oldest open attempt outlives its round, and its final answer is taken whenever it comes.

**Cost.** One more request may be open for each bid.

**Tests.** `GavelClientTest` and outbox.test.js, "a copy's refusal".

**What did not work.** The obvious fix, that a 503 ends the round only if nothing else is open, was rejected: beside a frozen
gateway it would hold the retry up for ten seconds, and a 503 keeps a lot open for only two.
