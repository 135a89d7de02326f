"""A restore should refuse a backup that was altered and packed again."""

import gzip

from kit import Site, main, need

TITLE, ALTERED = "A genuine vase", "A painted fake"


def check(site: Site) -> str | None:
    site.sale(kind="live")
    site.lot(1, title=TITLE)
    backup = site.dir / "backup"
    site.operate("backup", backup)
    content = gzip.decompress(backup.read_bytes())
    need(TITLE.encode() in content, "the backup does not show the title")
    backup.write_bytes(gzip.compress(content.replace(TITLE.encode(), ALTERED.encode())))
    site.kill("g1")
    site.lose("l1")
    where = ["--data", str(site.dir / "l1"), "--bookings", str(site.dir / "books")]
    if site.run("restore", backup, "--name", "l1", *where, check=False).returncode:
        return None
    site.start("l1", "g1")
    lots = str(site.do("GET", "/v1/sales/s/lots"))
    need(ALTERED in lots, f"the restored lots are {lots}")
    return "the restored lot has the altered title"


main(check, ledgers=1)
