# A resend skips charges that were pending when a house moved

**Found by** a separately run test of houses. **It is open.**

**How it showed.** A house moved to a second accounts system, which booked the pending charges and later lost its books. `gavel resend --house --since` with the time of the move left those charges in neither system, and said that all would be booked.

**Cause.** A resend chooses by the time of the close, but a charge goes to the address in force when it is delivered.

**Why it is open.** Nothing records which address booked a charge, and an earlier `--since` would book the first system's charges twice. A fix must store the address with each booking, and carry it through recoveries. That was not attempted. The command and the manual now say what is left out.

**Test.** `HouseIT.aResendStillSkipsAChargeThatWasPendingWhenItsHouseMoved`, which is expected to fail.
