"""A stranger should not be able to delay a close.

A bid comes just before the end, under a key that the provider has never published.
"""

import threading
import time

from kit import Site, main, need, rfc3339
from provider import Key, Provider


def check(site: Site) -> str | None:
    Provider(site)
    forger = Key(site, "forged")
    site.sale()
    ends = time.time() + 8
    site.lot(1, ends_at=rfc3339(ends))
    time.sleep(max(0, ends - 2 - time.time()))
    token = forger.token("ann")
    time.sleep(max(0, ends - 0.5 - time.time()))
    need(time.time() < ends - 0.2, "too slow to bid in time")
    bid = ("POST", "/v1/sales/s/lots/1/bids", {"amount": 10, "kind": "exact"}, token, "bid")
    threading.Thread(target=site.call, args=bid, daemon=True).start()
    time.sleep(max(0, ends + 1 - time.time()))
    if site.state(1)["status"] == "passed":
        return None
    return "a forged token kept a lot from closing for over 1 s after its end"


main(check, ledgers=1)
