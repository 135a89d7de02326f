# Sockets without a place were limited only by files

**Found by** reading, in a separately run test of the stream. It was not reproduced.

**Cause.** A socket that has not finished its handshakes has no place, and its TLS buffers are outside the heap and the budget. Gateways and
broadcasters accepted such sockets until they ran short of files. A container may allow a million, which at 32 KiB each is 32 GiB.

**Fix.** `Capacity.sockets` also counts memory. Beside its places, a process accepts only as many sockets as its memory would have places
for. A broadcaster then closes those that have been silent for 2 s, as it does when it is short of files.

**Cost.** None with the default heap and up to 131,572 files. With more, a larger crowd waits in the listener's queue.

**Test.** `PlacesTest.theDefaultLeavesFilesForLinksAndFitsTheMemory` checks the number. No test opens that many sockets.
