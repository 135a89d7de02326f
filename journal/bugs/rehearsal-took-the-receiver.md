# A rehearsal took the receiver, and a lost cluster barred its successor

**Found by** a separately run test of restores.

**How it showed.** With no pin, a rehearsal that reached the real receiver while the real cluster was down was served after 5 s, and the real cluster was barred. And one call from a lost cluster during those 5 s barred the restored one for good.

**Cause.** The receiver guessed from silence which cluster was real. A cluster that is down and one that is lost are equally silent.

**Fix.** The guess is gone, with its timer and its list of barred clusters. The receiver serves its first cluster until an operator names another: by the pin, which the runbook already asked for, or by a restore that is known to be real and is given the receiver's own folder.

A header that says "this restore is real" was considered. A restore from a copy of the archive would send it too, since nothing in a copy shows that it is one.

**Cost.** A restore that skips the pin settles nothing until it is given. The status shows the line to add.

**Test.** `ServedClusterTest.aRehearsalDoesNotDisplaceAClusterThatIsDown` and `aLostClusterThatStillCallsCannotBarTheOneThatWasGivenTheBooks`.
