"""A restore from a backup must not take the epoch of a restore from the archive just before it."""

import re

from kit import Site, eventually, main, need


def check(site: Site) -> str | None:
    def epoch_of(folder: str, *source: str) -> int:
        into = ("--name", "l1", "--data", site.dir / folder, "--secrets", site.secrets)
        return int(re.findall(r"as epoch (\d+)", site.run("restore", *source, *into).stdout)[0])

    archive, backup = str(site.dir / "archive"), str(site.dir / "backup")
    site.kill("l1")
    site.start("l1", more=("--archive", archive))
    site.sale()
    site.wait_healthy()
    need(eventually(lambda: '"restorable":true' in site.operate("status", "--json")), "no archive")
    site.operate("backup", backup)
    site.lose("l1")
    first = epoch_of("first", "--archive", archive, "--whole-archive")
    second = epoch_of("second", backup, "--bookings", str(site.dir / "books"))
    return f"epoch {second} follows epoch {first}" if second <= first else None


main(check, ledgers=1)
