"""A client that is no balancer must not escape its rate by naming other addresses."""

import http.client
from collections.abc import Iterable

from kit import Site, main, need

REQUESTS = 200


def refused(site: Site, addresses: Iterable[str]) -> int:
    link = http.client.HTTPConnection(site.address("g2"), timeout=10)
    count = 0
    for address in addresses:
        link.request("GET", "/v1/sales/s", headers={"X-Forwarded-For": address})
        reply = link.getresponse()
        reply.read()
        count += reply.status == 429
    link.close()
    return count


def check(site: Site) -> str | None:
    site.start("g2", more=("--max-request-rate", "2"))
    site.sale()
    site.do("GET", "/v1/sales/s", via="g2")
    need(refused(site, ["192.0.2.1"] * REQUESTS), "one address was never refused")
    if refused(site, (f"198.51.100.{n}" for n in range(REQUESTS))):
        return None
    return f"one client had {REQUESTS} requests answered, at a limit of 2 a second"


main(check, ledgers=1)
