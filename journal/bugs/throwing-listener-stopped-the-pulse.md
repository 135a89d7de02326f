# A listener that threw in `stale` ended the Java stream's checks for good

**Found by** a separately run reading of the clients.

**How it showed.** Only in a test written for it: after the exception the stream never again noticed a silent gateway, and its
other lots were not marked.

**Cause.** `stale` is called from a periodic task, which an exception cancels.

**Fix.** The exception goes to the thread's handler, and the stream carries on.

**Cost.** None.

**Tests.** `LotStreamTest.aListenerThatThrowsIsStillToldOfTheNextSilence`.
