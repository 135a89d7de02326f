# A directory of over 8 MiB could lose facts in a second vouch

**Found by** reading. A separately run test on real processes did not hit the moment, but the test below loses sales without the fix.

**How it showed.** After a vouch, the owner recalls a copy of a later epoch into its replica, which forgets all that it had at the first fact. A large copy took several entries.
If the owner fell between two, a successor with no whole copy had neither epoch whole. Sales, revocations and bars were lost.

**Fix.** From format 5 the pages are logged beside the records, 1 MiB at a time, and change nothing until the last has come. They are then applied one entry each,
which any owner can finish, since they are in the replica. Meanwhile the replica tells copies that it is partial.
Switching in a single entry was the first plan, but its writes would have had no bound.

**Cost.** Two entries for each MiB, in that rare recovery. A copy from before the upgrade to format 5 is recalled as before.

**Test.** `RenewalTest.whereverAnOwnerFallsInALongRecallASuccessorWithNoCopyLosesNothing`.

**On real processes.** `experiments/large-recall/run` fills a directory with 50 sales, 3,000 bars and 12,000 revocations, whose ids and keys alone are 8.6 MB, and vouches twice. In its one run, three owners in turn were killed as they began the recall, at entries 980, 983 and 985.
The log had reached 1,008 when the lists were read, and all records were there. It was not run without the fix: a vouch waits for level copies, so a successor with no whole copy is hard to arrange.
