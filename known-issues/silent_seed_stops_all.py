"""After a power cut, a cluster whose nodes are all back must resume."""

from kit import Site, main, within


def check(site: Site) -> str | None:
    site.sale()
    site.reboot(*site.ledgers)
    site.advertised["planned"] = site.address("g2")
    site.start(*site.ledgers)
    if within(15, lambda: site.call("GET", "/v1/sales/s").status == 200):
        return None
    return "with a seed that was never set up, no shard has an owner after 15 s"


main(check)
