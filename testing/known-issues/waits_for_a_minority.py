"""A shard should serve while most of its replicas are up with whole disks.

One of three ledgers is destroyed, and later another's machine crashes. There is no archive.
"""

import time

from kit import Site, main, rfc3339, within


def check(site: Site) -> str | None:
    site.sale()
    site.lot(1, ends_at=rfc3339(time.time() + 3600))
    site.lose("l3")
    site.bid(1, "ann", 10)
    site.reboot("l2")
    site.start("l2")
    path, body = "/v1/sales/s/lots/1/bids", {"amount": 10, "kind": "exact"}
    if within(20, lambda: site.call("POST", path, body, site.token("ann"), "1-10").status == 201):
        return None
    site.vouch("--lost", "l3", "--bookings", site.dir / "books")
    site.bid(1, "ann", 10)
    return "with two of three replicas up, a retry got no receipt for 20 s, until a vouch"


main(check)
