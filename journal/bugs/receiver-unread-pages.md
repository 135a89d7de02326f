# Pages that nobody read left the receiver's other readers with no answer

**Found by** a separately run test of access and limits.

**How it showed.** One viewer asked for a 370 KB page on 900 connections and read none. Another request for a page had its connection closed.

**Cause.** Nothing bounded the unsent answers, which wait in direct memory that settlements need too.

**Fix.** Answers of 16 KB or more share 64 MiB, and the excess gets 503 `overloaded`. Small answers, such as those to ledgers, need no room.

That first fix let such a viewer keep others from large pages for 60 s. Now, as in a gateway, an answer that has been unsent for 2 s gives way when its room is
needed. Beside 950 connections that left 152 KB pages unread, a reader who asked each second got 503 seven times in eight before, and once after.

**Cost.** While the room is full, an honest reader on a slow link can be cut off too. A viewer who draws 64 MiB of new pages every 2 s still competes for the room.
A share for each token was not built, since a provider's viewer gets a new token at each sign-in.

**Tests.** `HttpPortTest.answersThatNobodyReadsLeaveRoomForSmallOnes` and `anAnswerThatIsLongUnreadGivesWayOnlyWhenItsRoomIsNeeded`.
