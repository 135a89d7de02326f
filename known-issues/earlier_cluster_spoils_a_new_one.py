"""A cluster that is founded afresh must not be spoilt by a node of the one before it.

The secrets and addresses are the same, and the old node is stopped once the new cluster runs.
"""

import time

from kit import Site, main, within

FOUNDERS = ("l1", "l2", "l3")


def check(site: Site) -> str | None:
    founders = ",".join(f"{name}={site.address(name)}" for name in FOUNDERS)
    founding = ("--found", founders, "--shards-per-node", "1")
    site.join("l4")
    for number in range(20):
        site.do("PUT", f"/v1/sales/old{number}", {"title": "Old", "currency": "GBP"})
    time.sleep(3)
    site.kill("g1")
    site.lose(*FOUNDERS)
    site.start(*FOUNDERS, more=founding)
    time.sleep(15)
    site.kill("l4")
    if within(10, lambda: "Healthy" in site.operate("status", check=False)):
        return None
    return "the new cluster is not healthy, though the old node has been stopped"


main(check)
