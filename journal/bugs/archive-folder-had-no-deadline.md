# A call to an archive folder had no deadline

**Found by** reading the fix that gave S3 deadlines.

**How it showed.** With a hung file server, a restore hung in silence, and a ledger never archived again even if the folder was mounted anew.

**Cause.** File calls have no timeout, and nothing interrupts one to a hard NFS mount.

**Fix.** Each call runs on a thread that is left behind after 60 s without progress. A listing reports each entry, so a long one is not cut short. At most 64 calls are open, so an outage cannot use up threads.

**Cost.** A change of threads for each call. If 64 calls never return, the node must be restarted.

**Test.** `StoresTest.aCallToAFolderThatHangsFails`, in which a named pipe stands for the server. No real NFS server was used.
