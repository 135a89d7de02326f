"""Gavel must notice that another receiver's books are no longer those that confirmed a charge."""

from kit import Site, main, need, within
from own_receiver import OwnReceiver


def check(site: Site) -> str | None:
    books = OwnReceiver.instead_of_the_bundled(site)
    site.sale(kind="live")
    site.lot(1)
    site.hammer(1, "ann", 500)
    site.rostrum(1, "confirm")
    need(site.settles(1), "the sale to ann did not settle")
    books.bodies.clear()
    if within(20, lambda: books.buyers() or "LOST" in site.operate("status", check=False)):
        return None
    return "the books have lost ann's charge, and the status says nothing"


main(check, ledgers=1)
