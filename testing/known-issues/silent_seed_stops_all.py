"""After a power cut, a cluster whose nodes are all back must resume."""

from kit import Site, main, need, within


def check(site: Site) -> str | None:
    site.sale()
    site.reboot(*site.ledgers)
    site.advertised["planned"] = site.address("g2")
    site.start(*site.ledgers)
    if within(15, lambda: site.call("GET", "/v1/sales/s").status == 200):
        return None
    need(site.says(f"the seed at {site.address('g2')}"), "the status does not name the seed")
    site.vouch("--no-old-disks")
    need(not site.do("GET", "/v1/sales/s")["paused"], "the operator's word paused the sale")
    return "with a seed that was never set up, every shard waits for an operator's word"


main(check)
