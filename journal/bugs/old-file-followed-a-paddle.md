# A file that was imported again bid for a paddle's new holder

**Found by** a separately run test.

**How it showed.** A file named Ada by paddle 1. The desk gave that paddle to Ben, and the same file then placed her 300 for him too. A file of calls booked him, and saved her telephone number as his.

**Cause.** Cells were kept by lot and client, after the paddle had been resolved.

**Fix.** The gate that both kinds of file pass remembers whom a lot and paddle first named. If that is now another client, the file is refused until the row has a bidder's id. Nothing can show this of a file that is imported for the first time, or that was last imported before format 7.

**Cost.** One small record for each row that has only a paddle.

**Test.** `FileGateApiTest.aRowDoesNotFollowItsPaddleToAnotherClient`.
