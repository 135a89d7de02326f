"""A restore without --call-houses should charge nobody, even if it has the real --accounts."""

from kit import Site, main, need, within
from own_receiver import OwnReceiver


def check(site: Site) -> str | None:
    archive = ("--archive", str(site.dir / "archive"))
    (site.dir / "archive").mkdir()
    site.kill("l1")
    site.start("l1", more=archive)
    books = OwnReceiver.instead_of_the_bundled(site)
    site.sale(kind="live")
    site.lot(1)
    site.lot(2)
    site.hammer(1, "ann", 500)
    site.rostrum(1, "confirm")
    need(site.settles(1), "the sale to ann did not settle")
    site.lose("l1")
    site.kill("g1")
    site.start("l1", more=archive)
    site.operate("restore", *archive, "--whole-archive")
    site.start("g1")
    site.do("POST", "/v1/sales/s/resume", {}, key="resume")
    site.hammer(2, "practice", 777)
    site.rostrum(2, "confirm")
    charged = within(20, lambda: "practice" in books.buyers())
    return "a receiver that ignores Gavel-Cluster booked a rehearsal's charge" if charged else None


main(check, ledgers=1)
