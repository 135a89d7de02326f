"""Two of three ledgers are lost just after the archive's renewal. A vouch ends, or says why not."""

import time

from drill import Cluster, expect, main
from kit import need, within


def drill(site: Cluster) -> None:
    site.use_archive(site.dir / "archive")
    site.found()
    site.sale(kind="live")
    site.sell(1, "ann", 100)
    need(site.settles(1), "the first lot did not settle")
    site.lot(2)
    site.hammer(2, "bob", 200)
    site.lot(3)
    # With a file in its place, the store takes no snapshot of the new generation.
    store = site.dir / "archive"
    store.rename(site.dir / "away")
    store.touch()
    print(site.operate("archive", "--renew", check=False))
    site.rostrum(2, "confirm")
    time.sleep(0.5)
    site.lose("l2", "l3")
    site.kill("l1")
    store.unlink()
    (site.dir / "away").rename(store)
    site.start(*site.ledgers)
    site.vouch("--lost", "l2,l3")
    resume = ("POST", "/v1/sales/s/resume", {}, "", "resume")
    expect("the hold ends", within(40, lambda: site.call(*resume).status == 200))
    print(site.operate("status", check=False))
    site.hammer(3, "cat", 300)
    site.rostrum(3, "confirm")
    expect("later lots settle", site.settles(3))
    expect("each once", sorted(site.booked()), [("ann", 100), ("bob", 200), ("cat", 300)])


main(drill)
