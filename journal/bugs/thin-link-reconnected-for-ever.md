# A stream on a thin link changed gateway for ever

**Found by** a separately run test of the clients.

**How it showed.** After one cut, a Java stream with 300 lots on a link of 8 KB/s made 20 connections a minute, and never got its last lots. They were marked stale. The client of 0.3.0 caught up in 7 s.

**Cause.** It came with the search for a gateway that is still in touch with the ledgers. A lot whose state was only queued counted as out of touch. Another gateway could send that one lot sooner,
so the client moved there and asked for every lot again. The pages' client had the same rule.

**Fix.** The search starts afresh whenever a stale lot becomes current.

**Cost.** A client leaves a gateway that has lost one shard only once its other lots have stopped coming back.

**Tests.** `LotStreamTest.keepsAGatewayThatIsStillSendingTheLotsThatItOwes`, and its twin in `clients/web/test/stream.test.js`.
