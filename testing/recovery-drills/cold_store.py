"""Past sales go to the cold store, which is then down, given a new secret, restored from and lost."""

import base64
import os
import re
import shutil
import time

from drill import expect, kit, main, outcome
from past_sales import NAME, Pages, Site, compare, lasting

LOT = "/v1/sales/a/lots/1/history"


def wait_cold(site: Site) -> None:
    """It takes two rounds, which are 2 s apart."""
    kit.need(kit.eventually(lambda: any(site.dir.glob("*/*/past/*/*/*/*"))), "nothing is shelved")
    time.sleep(10)


def compare_given(what: str, found: Pages, wanted: Pages, *refusals: str) -> None:
    """An owner keeps the last few packs in memory. Any other page must get the clear 503."""
    given = {name: it for name, it in found.items() if it.status != 503}
    compare(what, given, {name: wanted[name] for name in given})
    codes = {outcome(it) for it in found.values() if it.status == 503}
    expect(f"{what}: other refusals", codes - {"recovering", *refusals}, set())


def replace_secret(site: Site) -> None:
    text = site.secrets.read_text()
    old, new = re.findall(r"(?m)^archive=(.*)$", text)[0], base64.b64encode(os.urandom(32)).decode()
    for entry in f"{old},{new}", f"{new},{old}", new:
        site.secrets.write_text(text.replace(old, entry))
        site.restart(*site.ledgers)
        site.renew()


def drill(site: Site) -> None:
    archive = site.dir / "archive"
    site.use_archive(archive)
    site.options["l"] += ("--cold-store",)
    site.found()
    for sale, lots in ("a", 300), ("b", 20):
        site.add_sale(sale, lots)
    pages = site.pages()
    site.begin_retiring()
    wait_cold(site)

    archive.rename(site.dir / "away")
    expect("a read with the store down", outcome(site.call("GET", LOT)), "recovering")
    (site.dir / "away").rename(archive)
    compare("cold pages", site.pages(), pages)

    wait_cold(site)
    first = list(archive.glob("*/past/*"))
    replace_secret(site)
    for folder in first:
        shutil.rmtree(folder)
    compare("under a new secret", site.pages(), pages)

    wait_cold(site)
    site.operate("restore", "--archive", archive, "--check")
    lost = list(archive.glob("*/past"))
    site.restore()
    with site.secrets.open("a") as secrets:
        print("cluster_id", max(archive.glob("*/loaded")).parent.name, sep="=", file=secrets)
    site.restart("books")
    site.wait_healthy()
    for folder in lost:
        shutil.rmtree(folder)
    compare("after a restore", lasting(site.pages()), lasting(pages))

    wait_cold(site)
    expect("a backup has the cold sales", site.backup_has(NAME))
    site.add_sale("c", 20)
    wait_cold(site)
    shutil.rmtree(archive)
    archive.mkdir()
    unread = site.call("GET", "/v1/sales/c/lots/1/history")
    expect(
        "a first read with the store lost", (unread.status, outcome(unread)), (503, "recovering")
    )
    site.sales.remove("c")
    compare_given("with the store lost", lasting(site.pages(site.call)), lasting(pages))
    site.operate("archive", "--renew", "--despite-missing-sales")
    time.sleep(10)
    expect("a plain renewal", site.operate("archive", "--renew", check=False), "")
    expect("lost", site.operate("archive", "--lost-sales").split()[:3], ["a", "b", "c"])
    check = "restore", "--archive", archive, "--check"
    expect("a plain check", site.operate(*check, check=False), "")
    expect("a check names them", "[a, b, c]" in site.operate(*check, "--accept-gaps"))
    site.operate("archive", "--mend-from", next(site.dir.glob("backup-*")), "--archive", archive)
    time.sleep(5)
    expect("still lost", site.operate("archive", "--lost-sales").split()[:2], ["c", "Lost"])
    site.operate("archive", "--give-up-lost-sales", "1")
    site.wait_healthy()
    expect("the lost sale", outcome(site.call("GET", "/v1/sales/c")), "sale_deleted")
    compare("mended from a backup", lasting(site.pages()), lasting(pages))


if __name__ == "__main__":
    main(lambda cluster: drill(Site(cluster)))
