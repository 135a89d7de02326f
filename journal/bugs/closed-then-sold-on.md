# Staff were told `closed` of a lot that went on taking bids

**Found by.** A separately run test that checked its record of clients' requests against the promises.

**How it showed.** A gateway died, and a clerk withdrew a lot 0.3 s after its end. The answer was `closed`, kept under the
key. The end then moved, and the lot was sold.

**Cause.** Only bids knew that an end is not final at once.

**Fix.** In format 3, `OpenEnds` gives any staff command that names such a lot the unrecorded answer that a late bid gets,
and the owner logs it again once the end is final or has moved.

**Cost.** Such a command waits, and after 1.8 s gets `outcome_unknown`.

**Test.** `DelayedBidsTest.staffAreToldThatALotHasClosedOnlyOnceItsEndIsFinal`,
`FinalEndTest.staffAreNotToldThatALotHasClosedWhileItsEndMayMove`.
