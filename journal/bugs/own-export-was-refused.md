# Gavel refused its own export

**Found by** a separately run test.

**How it showed.** Once a platform had bought a lot, `results.csv` was refused for its `platform` column.

**Cause.** The list of the export's columns lacked it.

**Fix.** It is left out and named.

**Cost.** None.

**Tests.** `CarelessFilesApiTest.anExportWithAPlatformsLotIsACatalogue`.
