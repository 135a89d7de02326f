"""Nodes that return on old disks should give no receipts.

Three ledgers are copied, three more join, and the first three are drained. They then return on the
copies with their first options and no notes, so that nothing names the others, which are down.
"""

import shutil
import time

from kit import Site, eventually, main, rfc3339


def check(site: Site) -> str | None:
    first, later = site.ledgers, ["l4", "l5", "l6"]
    site.sale()
    site.lot(1, ends_at=rfc3339(time.time() + 3600))
    site.bid(1, "ann", 10)
    site.kill(*first)
    for name in first:
        shutil.copytree(site.dir / name, site.dir / f"{name}.copy")
    site.start(*first)
    site.join(*later)
    for name in first:
        site.operate("drain", name)
    site.bid(1, "bob", 1000)
    token = site.token("cat")
    site.kill("g1", *later)
    site.lose(*first)
    shutil.rmtree(f"{site.secrets}.peers")
    for name in first:
        (site.dir / f"{name}.copy").rename(site.dir / name)
    site.start(*first, "g1")
    bid = ("POST", "/v1/sales/s/lots/1/bids", {"amount": 20, "kind": "exact"}, token, "low")
    if eventually(lambda: site.call(*bid).status == 201):
        return "a bid of 20 got a receipt on a lot that stood at 1000"
    return None


main(check)
