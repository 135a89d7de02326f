# A re-offer was booked before its void, and a recovery sold the goods twice

**Found by** a separately run test of the recovery's fixes.

**How it showed.** After a backup, lot 1 was voided and 1-R was sold. The receiver failed the void's call and booked 1-R. After a restore, lot 1 was open
and was sold too. Both buyers were charged, with no conflict.

**Cause.** A recovery trusts the books to hold whatever a booking rests on. Only adjustments waited for their predecessor, and a re-offer's body does not name the lot that it replaces.

**Fix.** A re-offer's settlement is not sent until the void's has been booked. Naming the old lot in the body would have changed the webhook, and left old receivers' books as they were.

**Cost.** One read of the lot for each delivery. A receiver that refuses voids now also holds up their re-offers.

**Test.** `AdjustmentOrderTest.aReofferAwaitsTheDeliveryOfItsVoid`.
