# A withdrawn lot came back on the old day

**Found by** a separately run test of the fixes to imports.

**How it showed.** Lot 2 was withdrawn, a file put the sale off by a day, and the lot was offered again with no end. It ended a day before lot 1.

**Cause.** A file moves a withdrawn lot's turn, which is kept apart from its closed state. The re-offer took the state's end.

**Fix.** It takes the later of the two, through `Turns.movedEnd`. Only format 5 moves turns.

**Test.** `TimetableApiTest.aWithdrawnLotIsOfferedAgainOnTheDayToWhichItsSaleWasPutOff`.
