# A short stall made a bid late, and a flood made late bids look timely

**Found by** the outside checker, in which five bids that arrived in time were `closed`, and by a separately run flood. Both had been [listed as limits](../unread-input.md).

**How it showed.** On real processes, in one run each:

| Case | Before | After |
|---|---|---|
| A gateway is stopped from 170 ms before an end until 170 ms after it. Six bids arrive 120 ms early | All refused | All accepted, and no end moves |
| The same, and six arrive 120 ms late | All refused | All refused |
| Strangers flood a starved gateway without TLS for 18 s, while a bidder sends low bids on new connections | The end moves by 11 s | It does not move |

**Cause.** A lane knew only that input had come at some time in its lag. Under 0.5 s it assumed the latest, or every storm would move ends. Over 0.5 s it allowed for the earliest, for every bid.

**Fix.** While a lane lags by over 100 ms it asks the kernel (`SocketTimes`). `TCP_INFO` says when a connection's last data came, which bounds a bid's date from above.
On a connection that has sent nothing, the time of the last send is that of the handshake, which bounds it from below. Closes already waited for such a lane. Netty exposes the call, so the native code that we had feared was not needed.

**Cost.** One system call for each bid, deferred read and new connection, only while the lane lags. A client whose handshake a full accept queue dropped until after the end is now late, where the doubt about everyone used to cover it.

**What remains.** The kernel keeps one time for each connection. So a bid that more input follows within a lag of under 0.5 s is dated by that input, [unless the lane stood still](followed-bid-was-dated-late.md). Timestamps for each packet would not help: TCP merges queued segments and keeps the last one's time.
Treating the whole stall as doubt would move a hard close in any storm, since pages keep sending after an end.
In the other direction, a bidder who connects before an end and sends after it, while a flood keeps the connection unaccepted, still earns a gap, as an honest one with those two times must.
Off Linux, and in a machine that is itself suspended, dates are as before.

**Tests.** `SocketTimesTest`, `WatermarksTest.aBidThatLayUnreadThroughAShortStallIsDatedWhenItCame` and `CrowdAtTheDoorTest.lateBidsOnConnectionsThatAreKnownToBeLateMoveNoEnd`. `WatermarksTest` also pins what remains.
