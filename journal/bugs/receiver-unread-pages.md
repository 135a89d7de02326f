# Pages that nobody read left the receiver's other readers with no answer

**Found by** a separately run test of access and limits.

**How it showed.** One viewer asked for a 370 KB page on 900 connections and read none. Another request for a page had its connection closed.

**Cause.** Nothing bounded the unsent answers, which wait in direct memory that settlements need too.

**Fix.** Answers of 16 KB or more share 64 MiB, and the excess gets 503 `overloaded`. Small answers, such as those to ledgers, need no room.

**Limits.** Such a viewer still keeps others from large pages, for up to 60 s after it stops asking.

**Test.** `HttpPortTest.answersThatNobodyReadsLeaveRoomForSmallOnes`.
