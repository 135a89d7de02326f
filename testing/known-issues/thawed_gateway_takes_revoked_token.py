"""No gateway should take a token over 5 s after it was revoked.

One gateway is frozen through the revocation, and a bid waits in its socket when it wakes.
"""

import signal
import threading
import time

from kit import Site, main


def check(site: Site) -> str | None:
    site.start("g2")
    site.sale(kind="live")
    site.lot(1)
    token = site.token("ann")
    site.do("GET", "/v1/sales/s/my/bids", token=token, via="g2")
    site.send(signal.SIGSTOP, "g2")
    site.do("POST", "/v1/revocations", {"bidder": "ann"})
    time.sleep(6)
    threading.Timer(0.3, site.send, (signal.SIGCONT, "g2")).start()
    bid = {"amount": 10, "kind": "max"}
    if site.call("POST", "/v1/sales/s/lots/1/bids", bid, token, "bid", via="g2").status != 201:
        return None
    return "a gateway that had been frozen took a bid 6 s after its token was revoked"


main(check, ledgers=1)
