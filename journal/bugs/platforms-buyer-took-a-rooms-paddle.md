# A platform's buyer took the room's next paddle

**Found by** a separately run test of files.

**How it showed.** Results named a buyer, who got paddle 3. A later list of bidders that gave 3 to somebody in the room was refused.

**Cause.** Every bidder without a number got the next free one.

**Fix.** Such buyers are numbered after their platform's range, unless no number is left there.

**Cost.** Their invoices have higher numbers than before.

**Tests.** `CarelessFilesApiTest.aPlatformsBuyerTakesNoneOfTheRoomsPaddles`.
