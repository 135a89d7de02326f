# Books that a resend had filled were refused as incomplete

**Found by** a separately run test.

**How it showed.** A period had deleted a sale, and the books were then lost and resent. Every later restore said that they lacked that sale's lots.

**Cause.** A resend passes over a deleted sale, but the check still counted its lots.

**Fix.** A deleted sale needs no bookings, since it cannot be sold again.

**Cost.** The check no longer notices books that lack only deleted sales.

**Test.** `RevivalTest.noRecoveryNeedsTheBookingsOfADeletedSale`.
