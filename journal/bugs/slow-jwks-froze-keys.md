# A provider's slow answer froze its keys

**Found by** a review, and shown by a separately run test.

**How it showed.** While one answer trickled, a withdrawn key went on working and a new one got 503.

**Cause.** Only one fetch runs at a time, and its time limit was for each read.

**Fix.** The JDK's HTTP client fetches the keys, under one deadline that closes the connection.

**Test.** `TokensTest.anAnswerThatTricklesForEverDoesNotStopLaterFetches`.
