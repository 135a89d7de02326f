# Two files being read stopped every other sale's pages

**Found by** a separately run test of imports, and a stress test.

**How it showed.** A visitor to a third sale waited 12 s. A file of 30 MB of line ends got no answer in 90 s.

**Cause.** Files were read on the gateway's two workers, which also make every long answer. Each empty row was built in full, once for
each separator.

**Fix.** Files are read on two threads of their own. An empty row is never built.

**Cost.** Two more threads. A third file waits until one of two has been read.

**Test.** `CallMemoryTest.aFileIsNotReadByTheWorkersThatOthersNeed`. The time for empty rows is not tested, since it depends on the
machine.
