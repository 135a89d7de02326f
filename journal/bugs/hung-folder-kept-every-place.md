# Calls to a lost file server kept a remounted folder out of use

**Found by** reading, after [a hung upload](hung-upload-stopped-settlements.md).

**How it showed.** In a unit test, 64 calls that never returned held every place, and no later call was made.

**Cause.** The limit on threads counted calls that had been given up.

**Fix.** While every place is held, one call is let through in each 20 deadlines. If it returns, the old calls are forgotten.

**Cost.** A long outage leaves a few hundred more threads behind each day. It was not tried on a real NFS mount.

**Test.** `FolderCallsTest`.
