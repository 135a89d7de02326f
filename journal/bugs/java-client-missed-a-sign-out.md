# The Java client missed a sign-out that was no 401

**Found by** reading, after [the JavaScript client's like fault](ended-sign-in-stayed-on-the-page.md).

**How it showed.** A gateway signs a stream out for any token that it refuses, such as an empty one, which gets 400. The client passed that on as a notice, and never called `signedOut`. After a 429 for too many streams it stayed signed out for good.

**Cause.** It went by the status alone.

**Fix.** Only its `auth` can get an error that names no sale. With 400 or 403 that is a sign-out, and after 429 it sends the token again each second.

**Cost.** A watch whose sale id is too malformed to be echoed is also taken for a sign-out.

**Tests.** `LotStreamLeadTest.anyRefusalOfATokenIsASignOutButAWatchsIsNot` and `aTokenThatThereWasNoRoomForIsSentAgain`.
