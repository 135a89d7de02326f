# A file of calls brought back an erased number

**Found by** a separately run test.

**How it showed.** A client was erased, and then registered for the next sale. The old file stored his number there.

**Cause.** Calls asked only that sale whether he was erased, and not the house.

**Fix.** The gate asks both.

**Cost.** One read for each row with a number.

**Tests.** `FileGateApiTest.noFileBringsBackWhatWasErasedBeforeTheSaleKnewThePerson`.
