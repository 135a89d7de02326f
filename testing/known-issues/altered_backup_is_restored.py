"""A backup that was altered by someone with none of the cluster's secrets should be refused."""

import gzip
import hashlib

from kit import Site, main, need

DIGEST_BYTES = 32
# The last part's length, its field's tag and the digest's length come before the digest.
LAST_PART_BYTES = 3 + DIGEST_BYTES


def check(site: Site) -> str | None:
    site.sale(kind="live")
    site.lot(1, title="A true Monet")
    backup = site.dir / "backup"
    site.operate("backup", backup)
    altered = gzip.decompress(backup.read_bytes()).replace(b"A true Monet", b"A fake Monet")
    digest = hashlib.sha256(altered[:-LAST_PART_BYTES]).digest()
    backup.write_bytes(gzip.compress(altered[:-DIGEST_BYTES] + digest))
    site.lose("l1")
    site.kill("g1")
    into = ("--name", "l1", "--data", str(site.dir / "l1"), "--take-over")
    if site.run("restore", backup, *into, "--bookings", site.dir / "books", check=False).returncode:
        return None
    site.start("l1", "g1")
    need(site.state(1)["title"] == "A fake Monet", "the backup was not altered")
    return "a lot has the title that was written into its backup"


main(check, ledgers=1)
