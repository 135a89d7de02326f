# A failover forgot a revocation and restarted a probation

**Found by** a review of the code, and a run in which a gateway lacked its leases for 70 s while owners kept changing.

**How it showed.** A new owner told a lane whose lease was being revoked that it held it, and its bidders came back. A lane on probation had to show 25 s of health afresh to each owner. And a gateway whose last symptom was refusing bids stayed out for 100 s, where the manual says 25 s.

**Cause.** The log had no revocations under way. A new owner presumed that a lane which had lagged in the last 20 s had been sick until that moment. The slow drain of refusals, which makes rare ones add up while a lane holds its lease, went on after it had lost it.

**Fix.** From format 5 a revocation is logged. A new owner counts health from the lane's last lag, which every node sees. Without a lease all sickness passes at one rate; the growing spells of probation still keep a relapsing gateway out.

**Cost.** One more entry for each revocation. A gateway that refuses again whenever it is let back has its second and third turns sooner.

**What remains.** A new owner counts refusals afresh, so a gateway that keeps refusing can move ends for 10 s under each. Logging its sickness as it grows would add entries just when the shard is strained, and was not tried.

**Tests.** `sickness-across-owners.txt`, of `LeasesTest`.
