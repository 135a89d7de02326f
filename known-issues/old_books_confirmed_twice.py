"""The receiver must not confirm a copy of its books that lacks an earlier restore's bookings."""

import contextlib
import re
import sqlite3

from kit import Site, main, need, within


def restore(site: Site, backup: str) -> list[str]:
    site.lose("l1")
    site.kill("g1")
    into = ("--name", "l1", "--data", str(site.dir / "l1"))
    done = site.run("restore", site.dir / backup, *into, "--bookings", site.dir / "copy")
    site.start("l1", "g1")
    return re.findall(r"epoch (\d+)", done.stdout)


def check(site: Site) -> str | None:
    site.sale(kind="live")
    site.lot(1)
    site.operate("backup", site.dir / "older")
    site.operate("backup", site.dir / "newer")
    (site.dir / "copy").mkdir()
    with (
        contextlib.closing(sqlite3.connect(site.dir / "books/accounts.db")) as books,
        contextlib.closing(sqlite3.connect(site.dir / "copy/accounts.db")) as copy,
    ):
        books.backup(copy)
    first = restore(site, "older")
    site.do("POST", "/v1/sales/s/resume")
    site.hammer(1, "ann", 500)
    site.rostrum(1, "confirm")
    need(site.settles(1), "the sale to ann did not settle")
    need(restore(site, "newer") == first, "the clock's epoch stepped between the restores")
    if not within(20, lambda: site.call("POST", "/v1/sales/s/resume").status == 200):
        return None
    if site.state(1)["status"] == "sold":
        return None
    return f"the books have {site.booked()}, and the lot is for sale again"


main(check, ledgers=1)
