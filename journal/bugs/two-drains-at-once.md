# Two drains at once left too few nodes

**Found by** a separately run test of the operator's tools.

**How it showed.** Of four ledgers, two were drained within one commit of the directory, and both commands succeeded.

**Cause.** Each was checked against records that did not yet hold the other.

**Fix.** The directory's owner records one drain at a time, and the command asks again.

**Cost.** None.

**Tests.** `OperatingTest.ofTwoDrainsAtOnceOnlyOneMayTakeTheLastSpareNode`.

**Other ways.** A check when the change is applied would alter what an old log does.
