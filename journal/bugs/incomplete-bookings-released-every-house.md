# `--incomplete-bookings` released every house

**Found by** reading, when [a single house's hold](../hand-overs.md#one-houses-hold) was built.

**How it showed.** One house had lost its books, and another's receiver was only down. The word that released the first released the second too, whose booked lots could then be sold again.

**Cause.** The option was sent as the absence of books to confirm, and the houses' holds hung on those.

**Fix.** A recovery always says what books it was given, and which the operator has given up. `--incomplete-bookings` covers the cluster's receiver, and `--incomplete-house-bookings HOUSE` one house's. Every other house is held until its export has its marks.

Keeping the old meaning, with a narrower option beside it, would have left the dangerous word as the one that the messages and old runbooks name.

A separately run test of the fix found that the option still waived the count of a house's settled lots, so its old export passed and a lot was sold twice. It no longer does for a house that has a hand-over (`ShortfallTest`).

**Cost.** A rehearsal must name each house that has its own receiver, or that house stays held.

**Test.** `HouseRecoveryIT.theWordForIncompleteBookingsReleasesOnlyTheHouseThatItNames`.
