"""Nodes that return on empty disks should not answer for the cluster.

A trial on loopback grows from three ledgers to four. All stop, and the founders lose their folders
and their notes. The secrets pin no cluster id. They are started by their first command lines.
"""

import shutil
import time

from kit import Site, eventually, main, rfc3339

FOUNDERS = ("l1", "l2", "l3")


def check(site: Site) -> str | None:
    site.sale()
    site.lot(1, ends_at=rfc3339(time.time() + 3600))
    site.join("l4")
    site.bid(1, "ann", 10)
    site.reboot("l4", "g1")
    site.lose(*FOUNDERS)
    shutil.rmtree(f"{site.secrets}.peers")
    founders = ",".join(f"{name}={site.advertised[name]}" for name in FOUNDERS)
    site.start(*FOUNDERS, more=("--found", founders))
    site.start("g1")
    if eventually(lambda: site.call("GET", "/v1/sales/s/lots/1").status == 404):
        return "a lot with a confirmed bid was said not to exist"
    return None


main(check)
