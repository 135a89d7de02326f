# A second reading of tests that were changed with their fixes

Somebody who had not made these changes compared each with the test as it was. One had been loosened.

| Test | Change | Verdict |
|---|---|---|
| `LostCellTest.oldMachinesThatReturnInTheMidstOfItLoseNoSettledClose` | It waited for the archive before it copied the old disks | **Loosened.** That left out old machines that are ahead of the archive, which the new test beside it has at only one stage. The wait is gone again, and all four cases pass |
| `LoggedAbsenceTest`, a vouch after a power cut | It expects a pause, and checks the price after resuming | Right. The test beside it shows a lost receipt with the same disks and archive |
| `unattended.py power-cut` | It resumes the sales, and takes a new key after `paused` | As strict. Only that event may do so, and each receipt is still repeated under the key that got it |
| `HouseAuditTest` | Split into helpers | The same steps and assertions |
| `SimNetwork` | A dial to a paused process waits for it | It follows a real kernel, but the seeds no longer have a paused process's dials fail in 1 s. Cuts still make dials fail so |
| `Storm` | Its hosts state the minority | They now do as the product's do, and no check changed |
| `OperationsIT`, `BackupCommandTest`, the house and past-sale drills, `AgedBackup` | They decrypt backups | The same assertions. The drill of privacy still finds a kept address, so it does not pass by reading nothing |
| `KeyWaitApiTest` | Its crowd has Gavel's own tokens | As strict, since it still asserts that the room was full |
| `ScreenTest`, `BidRatesTest`, `ConnectionsTest` | Pinned bugs became ordinary cases | Each asserts the opposite of its old pin |
| `OpenStarvationTest`, `DistanceTest` | A new upper bound, and one of 40 ms less | Stricter |
| `ClientMemoryTest` | Scaled, and put back | It is as it was |
| `ClosingLot.jamDoors`, `ScriptedLane` | A jam waits 1 s, and not 0.5 s | The old cases keep their assertions for long jams, and `JammedDoorsTest` has new ones for 0.7 s |
| `WallClocksTest`, the patch `gap-for-barred-lane` | A reading has a journey, and the context moved | The same offsets are asserted, and the same bug is planted |
