# A client's earlier row brought back a struck or lowered bid

**Found by** a separately run test of imports.

**How it showed.** A book had a client at 1,000 and then 2,000. Staff struck both, the same file was imported, and she bought the lot.

**Cause.** Her bids were weighed like a lot's field, which has one cell in a file. Only the last amount was kept, and a row that agreed with the correction cleared the doubt for all others.

**Fix.** Every amount that a file has given for a client and lot is kept, also one that her own higher bid made needless. None of them applies twice. A new amount is in doubt while her bid is below one of them.

**Cost.** Up to 32 numbers for each client and lot. A raise by file after a lowering needs `edits=replace`.

**Tests.** `FilesAndEditsApiTest`.
