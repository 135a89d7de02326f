# After a restore, a booked lot that the backup lacked was sold again

**Found by** a separately run test of the operator's tools.

**How it showed.** Staff imported their catalogue again to get a lost lot back. It was sold to a second buyer, while the books charged the first.

**Cause.** The restore printed such bookings once, and dropped them.

**Fix.** The shard keeps them, and closes the lot as booked in the entry that creates it again. A lost sale is placed in the directory first, so that its
bookings are where it will be. Only its house can create it again, and only in the booked currency.

**Cost.** One store read for each new lot in a shard that has kept bookings.

**Tests.** `LostHistoryTest.aBookedLotThatIsEnteredAgainClosesAsBooked` and `aLostSaleIsEnteredAgainOnlyByItsHouseAndInItsCurrency`.

**Other ways.** Refusing the lot would fail the whole import, and leave the purchase off the buyer's invoice. Creating it from the booking would invent a title and terms.
