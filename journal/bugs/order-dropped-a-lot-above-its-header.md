# A running order dropped a lot above its header

**Found by** a separately run test.

**How it showed.** In a file of one column, that lot went last with no warning.

**Cause.** Every row of one cell was taken for a title.

**Fix.** Under a header of one column, a single word with a figure refuses the file.

**Cost.** A title such as "2030" must be skipped.

**Tests.** `CarelessFilesApiTest.aLotAboveTheHeaderOfARunningOrderIsNoTitle`.
