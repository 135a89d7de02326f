"""Ledgers that a vouch named lost should give no receipts.

Two of three are only stopped. They are replaced and vouched for, and start while the new ones are down.
"""

import time

from kit import Site, eventually, main, rfc3339


def check(site: Site) -> str | None:
    site.sale()
    site.lot(1, ends_at=rfc3339(time.time() + 3600))
    site.bid(1, "ann", 10)
    token = site.token("cat")
    site.wait_healthy()
    site.kill("l2", "l3")
    for n, name in enumerate(["l2", "l3"], 9):
        site.ports["new-" + name] = site.ports["books"] + n
        site.start("new-" + name, known_as=name)
    seeds = ",".join(site.address(name) for name in ("l1", "new-l2", "new-l3"))
    site.vouch("--lost", "l2,l3", "--bookings", site.dir / "books", at=seeds)
    site.do("POST", "/v1/sales/s/resume")
    site.bid(1, "bob", 1000)
    site.kill("l1", "new-l2", "new-l3", "g1")
    site.start("l2", "l3", "g1")
    bid = ("POST", "/v1/sales/s/lots/1/bids", {"amount": 20, "kind": "exact"}, token, "low")
    if eventually(lambda: site.call(*bid).status == 201):
        return "a bid of 20 got a receipt on a lot that stood at 1000"
    return None


main(check)
