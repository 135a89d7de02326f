"""After a vouch, every gateway must find a lost sale that has been entered again."""

import signal
import time

from kit import GAVEL, Site, main, need, within

SALES = [f"/v1/sales/s{n}" for n in range(4)]


def enter(site: Site, sales: list[str]) -> None:
    for sale in sales:
        site.do("PUT", sale, {"title": "A sale", "currency": "GBP", "kind": "live"})


def check(site: Site) -> str | None:
    site.use("0.3.0")
    site.start("g2")
    site.gavel = GAVEL
    time.sleep(1)
    site.kill("l3", by=signal.SIGTERM)
    enter(site, SALES)
    for sale in SALES:
        site.do("GET", sale, via="g2")

    site.lose("l1", "l2")
    site.vouch("l1", "l2")
    site.wait_healthy()
    enter(site, SALES[::-1])

    if within(15, lambda: all(site.call("GET", sale, via="g2").status == 200 for sale in SALES)):
        return None
    missing = [sale for sale in SALES if site.call("GET", sale, via="g2").status == 404]
    need(missing, "the old gateway does not answer")
    return f"the old gateway says 404 for {missing}"


main(check)
