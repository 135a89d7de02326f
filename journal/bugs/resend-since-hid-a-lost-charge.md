# `gavel resend --since` left a charge lost, and the status said healthy

**Found by** a separately run test of 0.7.0.

**How it showed.** A house's receiver went back to a copy, and the operator gave the copy's time as `--since`, as the help suggested. A lot that had closed before that time, and was booked after it, was not sent. The status stopped saying that bookings were lost.

**Cause.** `--since` goes by when a lot closed. The shards took any resend that ran to its end as mending the present address, whatever the time.

**Fix.** The command tells the shards that it mends only the addresses that were given at or after that time, since only those are sent everything. If there is none, it says so, and the status goes on reporting the loss. The help says which time is meant.

Rounding the time down to the address's was proposed. But a house may have changed systems behind one URL, and the new one would then book the old one's charges again.

**Test.** `HouseIT.aBundledReceiverIsWatchedAsAHousesOwnToo`.
