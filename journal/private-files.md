# Private and durable files

**Problem.** Only the secrets, `cluster.json`, backups and the log's segments were created with mode 0600. Everything else took the umask,
which is 022 under systemd, so any local user could read maximums from RocksDB's table files and buyers from
`accounts.db`. The stored archives of 0.1.0 show those modes. Backups, secrets and `cluster.json` were synced and renamed,
but their folder was not synced, so a power cut could take back a command that had succeeded.

**Options.**

| | Why not alone |
|---|---|
| `UMask=` in the guide's unit | It protects only those who copy the guide, and no file that already exists |
| `umask 077` in the launcher | It is the only way to reach the files that RocksDB creates, but again leaves the old ones |
| Mode 0700 on `--data` | `--data /var/lib` or `--dir .` would lock other programs out of their own files. A mounted volume is often root's, and refuses the change |
| Refuse to start on an open folder | Every upgrade would fail until someone ran `chmod` |

**Chosen.** The launcher sets the umask. At each start a node also closes the entries that it knows to be its own, and the
folder itself if it holds nothing else. It does not descend: a table file in a closed folder cannot be reached. A path that
belongs to another user gets a warning, since nothing more can be done about it. A secrets file is read as it is found,
because orchestrators mount such files with modes of their own.

The receiver may not depend on the ledger's storage, so this logic is a small module, `files`. Its `Draft` syncs a file,
renames it and syncs the folder, and its tests see those syncs through the JDK's flight recorder.

Two more renames had the same fault. Setting a damaged folder aside could lose the move of its data and keep that of its
marker, and trimming two segments could keep the second and lose the first, which reads as damage.
