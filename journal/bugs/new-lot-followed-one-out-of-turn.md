# A new lot followed one that was out of turn

**Found by** a separately run test of imports.

**How it showed.** Lots 2 and 40 were a group, and lot 2 was withdrawn. A new lot 41 then closed 36 minutes before lot 39. The property test showed the same after a group's cell was cleared.

**Cause.** The timetable went on from every lot that did not join a group in this very file. Nothing remembered that lot 40's end had never been its own turn.

**Fix.** A lot's cells record whether its end came from a group, a time of its own or an edit. Such a lot never takes the timetable back before the last lot that is in its turn, and does not hide the next one from a new lot that must fit before it.

Following the latest end of all earlier rows was rejected on paper: one lot that is put off to the next day would take every new lot with it.

**Cost.** One more small read for each row of a timed sale.

**Tests.** `TimetableAndEditsPropertyTest` and `TimetableApiTest.aNewLotDoesNotFollowTheLastOfAGroupAheadOfItsTurn`.
