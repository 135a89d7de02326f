# One house could fill the store of photographs

**Found by** reading. Nothing counted a house's uploads, and nothing is deleted. The archive has a copy of each, so a full disk there would also stop every house's settlements.

**Fix.** Once a folder's disk is half full, a house may add half of what is left, as on [the ledgers' disks](one-house-filled-the-disks.md). Beyond that it gets 413. A file that is there already still gets 200.

| Where to count | Verdict |
|---|---|
| In the store, with a small object for each upload | A second synced write for each, and a listing of all of a house's |
| In the directory | A new fact and a format |
| **In each gateway's memory** | Chosen. Each gateway and restart gives a new share, but of what is then left. With N gateways, 2/(N+2) of the room remains |

**Cost.** One look at the disk's free space for each upload. S3 has no size, so nothing limits a house there but the bucket's own quota.

**Test.** `PhotographsApiTest.aHouseMayAddHalfOfWhatIsLeftInAStoreThatIsFilling`.
