# Edits that waited for an import filled a gateway's heap

**Found by** a separately run test of [calls' reservations](../call-reservations.md).

**How it showed.** 500 edits of one lot, each 254 KiB of nested empty lists, waited for their sale's import. The gateway's heap reached 2,190 MiB, and 41 of another house's 94 bids got 503.

**Cause.** Saving and editing a lot kept the parsed body, unchecked, while they read the sale. That tree was 48 times the body's size, and the reservation allowed for 8.

**Fix.** Both check that the body is an object, keep only its bytes, and parse it again once the wait is over. In one run on three shared cores the peak was then 942 MiB.
Another house's bids still got 503 in that run, 41 of 86, for [another reason](edits-cost-a-gateway-its-lease.md).

**Cost.** A second parse for each save or edit of one lot.

**Test.** None in the gate, which has no test of a small real heap. Nothing stops a new route from keeping its fields through a wait.
