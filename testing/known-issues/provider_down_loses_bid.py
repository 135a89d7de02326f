"""A bid that a gateway reads before the end should count.

The bidder's provider signs with a new key, and is down until well after the lot's end.
"""

import time

from kit import Site, main, need, rfc3339, within
from provider import Key, Provider


def check(site: Site) -> str | None:
    provider = Provider(site)
    provider.up = False
    provider.keys.append(Key(site, "second"))
    site.sale()
    token, ends = provider.keys[1].token("ann"), time.time() + 8
    site.lot(1, ends_at=rfc3339(ends))
    time.sleep(max(0, ends - 2 - time.time()))
    need(time.time() < ends - 1, "too slow to bid in time")
    bid = ("POST", "/v1/sales/s/lots/1/bids", {"amount": 10, "kind": "exact"}, token, "bid")
    need(site.call(*bid).status == 503, "the gateway had the new key")
    time.sleep(max(0, ends + 5 - time.time()))
    provider.up = True
    need(within(20, lambda: site.call(*bid).status not in (0, 503)), "the bid was never decided")
    answer = site.call(*bid)
    if answer.status == 201:
        return None
    need(answer.status == 409, f"the bid got {answer}")
    return "a bid sent over 1 s before the end got 503, and its retry was too late"


main(check, ledgers=1)
