# A sale's id could forge fields of a log line

**Found by** a separately run test of access and deployment.

**How it showed.** An id with quotes turned the receiver's alarm into `level=INFO msg="booked"`.

**Cause.** Only the message was escaped, not the values.

**Fix.** One function writes the message and every value.

**Cost.** None.

**Tests.** `LoggingTest`.
