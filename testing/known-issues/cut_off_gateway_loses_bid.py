"""A bid that a gateway reads before the end should count.

Two gateways reach the ledger through a relay, which cuts one off from just before the lot's end
until well after it. A bidder bids there in time, and retries with the same key.
"""

import signal
import threading
import time

from kit import Site, main, need, rfc3339, within
from relay import Relay


def check(site: Site) -> str | None:
    relay = Relay(site.ports["l1"])
    site.advertised["l1"] = relay.address
    site.found()
    site.sale()
    site.kill("g1", by=signal.SIGTERM)
    site.start("g2")
    site.do("GET", "/v1/sales/s", via="g2")
    time.sleep(2)
    relay.whole = threading.Event()  # The connections that g2 has made are never cut.
    relay.whole.set()
    site.start("g1")
    token, ends = site.token("ann"), time.time() + 8
    site.lot(1, ends_at=rfc3339(ends))
    time.sleep(max(0, ends - 2 - time.time()))
    relay.whole.clear()
    need(time.time() < ends - 1, "too slow to bid in time")
    bid = ("POST", "/v1/sales/s/lots/1/bids", {"amount": 10, "kind": "exact"}, token, "bid")
    need(site.call(*bid).status == 503, "the gateway was not cut off")
    time.sleep(max(0, ends + 10 - time.time()))
    relay.whole.set()
    need(within(20, lambda: site.call(*bid).status not in (0, 503)), "the bid was never decided")
    answer = site.call(*bid)
    if answer.status == 201:
        return None
    status = site.state(1)["status"]
    need(status == "passed", f"the bid got {answer}, and the lot is {status}")
    return f"a bid sent over 1 s before the end got {answer.status}, and the lot was passed"


main(check, ledgers=1, founded=False)
