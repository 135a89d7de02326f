# Streams of phones that had vanished were never closed

**Found by** a separately run stress test.

**How it showed.** Forty streams whose packets were all dropped still filled a gateway after seven minutes, and newcomers got 503.

**Cause.** A stream was closed only once its socket was full. A ping every 25 s never fills one, and the kernel resends for about
15 minutes.

**Fix.** Streams have `TCP_USER_TIMEOUT` set to the idle timeout, so the kernel gives up five minutes after the first unanswered
ping.

**Cost.** None. Without epoll the option does not exist.

**Tests.** `ProtocolDetailsTest.aStreamWhoseBytesAreNeverTakenIsEndedByTheKernel`. It uses a client that does not read, since a
test cannot drop packets.

**What did not work.** Demanding pongs would have broken the promise that a client that never answers pings is served all the
same.
