"""A restore must notice that the archive lacks a close which another receiver has booked."""

from kit import Site, eventually, main, need
from own_receiver import OwnReceiver


def check(site: Site) -> str | None:
    def status() -> str:
        return site.operate("status", "--json", check=False)

    def restored() -> bool:
        return "Restored" in site.operate("restore", "--archive", archive, check=False)

    OwnReceiver.instead_of_the_bundled(site)
    archive = site.dir / "archive"
    site.kill("l1")
    site.start("l1", more=("--archive", str(archive)))
    site.sale(kind="live")
    site.lot(1)
    need(eventually(lambda: '"restorable":true' in status()), "no archive")
    site.lot(2)
    site.do("POST", "/v1/sales/s/lots/2/withdraw", {"reason": "it settles once archived"})
    need(site.settles(2), "the sale was not archived")
    older = set(archive.glob("*/log/*/*"))
    site.hammer(1, "ann", 500)
    site.rostrum(1, "confirm")
    need(site.settles(1), "the sale to ann did not settle")
    site.lose("l1")
    site.kill("g1")
    for newer in set(archive.glob("*/log/*/*")) - older:
        newer.unlink()
    site.start("l1", more=("--archive", str(archive)))
    if not eventually(restored):
        return None
    site.start("g1")
    return None if site.state(1)["status"] == "sold" else "a lot that ann paid for is on offer"


main(check, ledgers=1)
