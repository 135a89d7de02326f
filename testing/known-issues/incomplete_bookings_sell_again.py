"""A lot that was charged for must not be on offer again, though the books are lost with the ledgers."""

from kit import Site, main, need


def check(site: Site) -> str | None:
    site.sale(kind="live")
    site.lot(1)
    site.operate("backup", site.dir / "backup")
    site.hammer(1, "ann", 500)
    site.rostrum(1, "confirm")
    need(site.settles(1), "the sale to ann did not settle")
    site.lose("l1", "books")
    site.kill("g1")
    (site.dir / "none").touch()
    site.restore_backup("--incomplete-bookings", "--bookings", site.dir / "none")
    site.start("l1", "books", "g1")
    return None if site.state(1)["status"] == "sold" else "a lot that ann paid for is on offer"


main(check, ledgers=1)
