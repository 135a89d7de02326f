# The Java client bid under another key than the bid's

**Found by** a separately run test of the clients.

**How it showed.** `Köhler-1` and `Kühler-1` were both saved as `K?hler-1`.

**Cause.** The JDK writes a header's other letters as `?`, and outer spaces and quotes are stripped on the way.

**Fix.** `Bid` refuses any key that would not arrive unchanged.

**Cost.** A program that made such keys must change them.

**Tests.** `GavelClientTest.refusesAKeyThatWouldArriveAsAnother`.
