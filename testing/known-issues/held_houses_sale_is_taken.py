"""While a house is held after a restore, no other house may take the id of a sale that it lost."""

from kit import Site, eventually, main, need
from own_receiver import OwnReceiver


def check(site: Site) -> str | None:
    options = ("--house-networks", "loopback")
    site.kill("l1")
    site.start("l1", more=options)
    books = OwnReceiver()
    site.do("PUT", "/v1/house", {"accounts": {"url": books.url}})
    site.sale(kind="live")
    site.lot(1)
    site.do("POST", "/v1/sales/s/lots/1/withdraw", {"reason": "to send the first charge"})
    need(site.settles(1), "the house's receiver is not in use")
    site.operate("backup", site.dir / "backup")
    first_export = books.export(site.dir / "export")
    site.do("PUT", "/v1/sales/lost", {"title": "North's", "currency": "GBP", "kind": "live"})
    site.do("PUT", "/v1/sales/lost/lots/1", {"title": "A vase", "opening": 1})
    site.do("POST", "/v1/sales/lost/lots/1/withdraw", {"reason": "to have it booked"})
    need(eventually(lambda: b'"lost"' in b"".join(books.bodies.values())), "it was not booked")
    site.lose("l1")
    site.kill("g1")
    bookings = ("--bookings", str(site.dir / "books"), f"--house-bookings=north={first_export}")
    site.restore_backup(*bookings)
    site.start("l1", more=options)
    site.start("g1")
    south = ("staff", "--role", "admin", "--house", "south", "--secrets", str(site.secrets))
    site.admin = site.run("token", *south).stdout.strip()
    terms = {"title": "South's", "currency": "GBP"}
    site.do("PUT", "/v1/sales/another", terms)
    taken = site.decided("PUT", "/v1/sales/lost", terms).status // 100 == 2
    return "South has the id of a sale that North has booked" if taken else None


main(check, ledgers=1)
