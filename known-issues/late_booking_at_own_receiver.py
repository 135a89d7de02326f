"""No booked lot may be sold again.

One ledger is down and the receiver is stalled when a lot is sold, so the webhook waits in its socket.
The other two ledgers are lost. The operator vouches with a file of bookings, as for a house's own
receiver, and only then does the receiver wake.
"""

import signal
import time

from kit import Site, main


def check(site: Site) -> str | None:
    site.sale(kind="live")
    site.lot(1)
    site.token("bob")
    time.sleep(1)
    site.kill("l3", by=signal.SIGTERM)
    site.send(signal.SIGSTOP, "books")
    site.hammer(1, "ann", 500)
    site.rostrum(1, "confirm")
    time.sleep(1)
    site.lose("l1", "l2")
    export = site.dir / "bookings.jsonl"
    export.touch()
    site.start(*site.ledgers)
    time.sleep(6)
    site.operate("vouch", "--lost", "l1,l2", "--bookings", export)
    site.send(signal.SIGCONT, "books")
    site.wait_healthy()
    site.do("POST", "/v1/sales/s/resume")
    if site.state(1)["status"] == "sold":
        return None
    site.hammer(1, "bob", 20)
    site.rostrum(1, "confirm")
    if site.settles(1):
        return None
    return f"the books have {site.booked()}; the lot was sold again to bob, and does not settle"


main(check)
