# A short stall let a waiting either/or bid lapse

**Found by** a separately run test.

**How it showed.** A gateway read a higher bid on the lot that Ann led, 300 ms before the end of the lot on which her bid waited. The ledgers stood still for 0.45 s. She got neither lot, and a rival bought the second for less. A withdrawal, a strike, or the first lot's ending under its reserve did the same.

**Cause.** A freed client was dated by the entry's stamp, and not by what freed her.

**Fix.** Whatever frees a client gives the date: a request's read, a passed lot's end, or the date of the waiting bid that outbids her. A batch of closes stops before a lot that ends after such a date. See [Dating a waiting bid](../dating-waiting-bids.md).

**Cost.** Each bid reads its sale's final time once more, and writes one field twice. In a backlog, each passed lot whose leader has a group ends its sale's batch.

**Test.** `WaitingDatesTest`, and the twin's last step.
