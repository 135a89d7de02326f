# A gateway that had lost its whole cell passed `/readyz`

**Found by** a separately run test of closing, on the real programs.

**How it showed.** A partition left a gateway on another cell's side. It passed ten checks of ten, so a balancer would have kept using it. Its bids got 503, and the lot was sold to a lower bidder through the cell's other gateway.

**Cause.** A gateway counted as connected while it heard any owner, of any cell.

**Fix.** Readiness and steering need an owner of the gateway's own cell, or most of that cell's nodes. Other uses of being connected, such as reading revocations, still count any cell.

**Tests.** `GuestTest.aGatewayThatHearsOnlyAnotherCellIsNotReady`.
