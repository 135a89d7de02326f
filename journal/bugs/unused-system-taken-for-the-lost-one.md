# A house's unused system was taken for the one whose address was lost

**Found by** a separately run test of [the fix for a lost move](lost-move-charged-twice.md).

**How it showed.** After a backup, a house booked lot 1 in system A, and then moved to B, which took no charge. After the restore its admin repeated the last `PUT`. The vouch passed with A unfenced, and the lot's adjustment went to B.
A had 10,000, B had 9,000, and the status was healthy.

**Cause.** An unused address leaves no hand-over, so the newest lost one was A's. Whatever URL came next was taken for it.

**Fix.** One rule: a system is known by its marks, and never by its URL alone. The recovery sends each URL marks of its own, so the export that has them is that URL's system. It must be the export that has the lost hand-over.
If it is another, the house stays held, and `failure` gives the lost address's name. The admin then says where its charges go with `replaces`, as for any former system. The exports already showed this, but were merged before a ledger saw them.

| Option | Why not |
|---|---|
| Tell admins to give the URLs in order | That was the stopgap. One slip charges buyers twice |
| Take no URL for a lost one without `replaces` | Every such recovery would need a step that 0.5.0's manual lacks, and would rest on the admin's word where there is proof |
| Make the hand-over at the `PUT` | B may be down then, and a URL that was only tried out would be asked for its export for good |

**Cost.** None if the URL is right. Otherwise two more `PUT`s and another export.

**What it rests on.** `replaces` is believed, since a stopped system can show nothing. If the marks are waived, [no URL is taken for the lost one](waived-marks-trusted-an-address.md).

**Tests.** `HouseRecoveryIT.aSystemThatTookNoChargeIsNotTakenForALostOneAndAResendMakesThatOnesExportWhole`, and the correction in `ReceiverSwitchTest`.
