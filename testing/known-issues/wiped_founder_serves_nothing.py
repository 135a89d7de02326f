"""A node that returns on an empty disk should not answer for the cluster.

A cluster grows from one ledger to three. All lose power, and the first is replaced by a new machine
whose secrets pin no cluster id. It is started by its first command line, which says --found and
names no other node.
"""

import shutil
import time

from kit import Site, eventually, main, rfc3339


def check(site: Site) -> str | None:
    site.sale()
    site.lot(1, ends_at=rfc3339(time.time() + 3600))
    site.join("l2", "l3")
    site.bid(1, "ann", 10)
    site.reboot("l2", "l3", "g1")
    site.lose("l1")
    shutil.rmtree(f"{site.secrets}.peers")
    site.start("l1", more=("--found", f"l1={site.address('l1')}"))
    site.start("g1")
    if eventually(lambda: site.call("GET", "/v1/sales/s/lots/1").status == 404):
        return "a lot with a confirmed bid was said not to exist"
    return None


main(check, ledgers=1)
