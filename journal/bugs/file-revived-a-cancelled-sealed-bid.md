# A file brought back a cancelled sealed bid

**Found by** a separately run test.

**How it showed.** A clerk entered 300. The client raised it to 400, and cancelled. A file with her 300 was accepted, and she bought the lot.

**Cause.** Only the last amount was remembered, and the known amounts were taken for all that there had been.

**Fix.** The cells note an amount that no file gave. A new one below it is in doubt.

**Cost.** Such a row needs `edits=replace`.

**Tests.** `CarelessFilesApiTest.anAmountUnderACancelledOneIsInDoubtUnlessFilesGaveThemAll`.
