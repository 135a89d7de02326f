"""A node that returns on an old disk should not vote, though its memory went back with it.

Putting the witness's bytes back in place, with the data folder, stands for restoring a snapshot of
a virtual machine whose ledger was not running, so that it cannot notice having slept.
The only other node that returns was down before the copy was made, so it knows no better.
That takes a machine that can play all this in under 10 s.
"""

import shutil
import time

from kit import Site, eventually, main, rfc3339

KEPT = ["l1", "l1.witness"]


def check(site: Site) -> str | None:
    site.sale()
    site.lot(1, ends_at=rfc3339(time.time() + 3600))
    token = site.token("bob")
    site.kill("l3")
    time.sleep(1)
    site.kill("l1")
    for folder in KEPT:
        shutil.copytree(site.dir / folder, site.dir / f"{folder}.copy")
    site.start("l1")
    site.bid(1, "ann", 1000)
    site.kill("l1", "l2", "g1")
    shutil.rmtree(site.dir / "l1")
    for folder in KEPT:
        shutil.copytree(site.dir / f"{folder}.copy", site.dir / folder, dirs_exist_ok=True)
    site.start("l1", "l3", "g1")
    bid = ("POST", "/v1/sales/s/lots/1/bids", {"amount": 20, "kind": "exact"}, token, "low")
    if eventually(lambda: site.call(*bid).status == 201):
        return "a bid of 20 got a receipt on a lot that stood at 1000"
    return None


main(check)
