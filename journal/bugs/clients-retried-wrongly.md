# The clients retried too late, too long or not at all, and one hid a doubt

**Found by** a separately run reading of the clients.

**How it showed.** Only in tests written for them. JavaScript waited up to 5 s to retry a bid whose lot a 503 holds open for 2 s,
and never asked again for the editions of a sale that was not there yet. Java retried `too_many_keys` until its patience ran out,
and gave a last "not recorded" although an earlier attempt might have been carried out.

**Cause.** Each client lacked a rule that the other had.

**Fix.** A bid's wait stays under 1.6 s, and missing editions are asked for at each ping. Java takes `too_many_keys` as final, and
reports the last attempt that left a doubt.

**Cost.** In a long outage a page with a waiting bid retries about three times as often.

**Tests.** outbox.test.js, stream.test.js and `GavelClientTest`.
