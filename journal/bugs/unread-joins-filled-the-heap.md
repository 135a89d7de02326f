# Strangers who joined and did not read filled the heap

**Found by** a separately run test of the stream.

**How it showed.** 600 streams with no token stopped reading, and each sent about eight joins a second that named the same 64 lots in
`lots` and `follow`. A gateway or a broadcaster grew by 38 MB a second, to 11.5 million watches where 40,000 were live. It then exited
or stalled in the collector.

**Cause.** An ended watch stays in its screen's list of due watches until the screen is written, and a blocked screen never is. Its bytes
had already gone back to the budget. The list was cleared in `Watches.start`, but a plain watch that is unfolded does not pass there.

**Fix.** `Watches.end` clears the list, since every watch ends there however it began. Reading found two more things that outlived their
charge: a screen's map of watches and a feed's lists of waiting watches kept their greatest capacity. Each now shrinks once three quarters
of its watches have ended. Charging their capacity instead would have added work for each price that is written.

**Cost.** A few comparisons for each watch that ends, and 4 bytes for each screen and feed.

**Test.** `ScreenTest.norThoseThatBeganAsPlainOnes`. No test measures the two capacities.
