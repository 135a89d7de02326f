"""A lot that was charged for must not be on offer again, though an old copy of the archive is called whole."""

import shutil

from kit import Site, eventually, main, need


def check(site: Site) -> str | None:
    archive, copy = site.dir / "archive", site.dir / "copy"

    def sell(lot: int) -> None:
        site.start("l1", more=("--archive", str(archive)))
        site.hammer(lot, "ann", 500)
        site.rostrum(lot, "confirm")
        need(site.settles(lot), f"lot {lot} did not settle")
        need(eventually(is_restorable), "the archive cannot be restored")
        site.kill("l1")

    def is_restorable() -> bool:
        words = ("--check", "--archive", archive, "--secrets", site.secrets)
        return not site.run("restore", *words, check=False).returncode

    site.sale(kind="live")
    site.lot(1)
    site.lot(2)
    site.kill("l1")
    archive.mkdir()
    sell(1)
    shutil.copytree(archive, copy)
    sell(2)
    site.lose("l1")
    site.kill("g1", "books")
    into = ("--name", "l1", "--data", site.dir / "l1", "--secrets", site.secrets)
    site.run("restore", "--archive", copy, "--whole-archive", *into)
    site.start("l1", more=("--archive", str(copy)))
    site.start("books", "g1")
    return None if site.state(2)["status"] == "sold" else "a lot that ann paid for is on offer"


main(check, ledgers=1)
