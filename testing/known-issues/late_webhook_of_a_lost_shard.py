"""A shard that the backup lacks must not get a charge booked once the restore is confirmed.

The receiver does not let shard 0's token count for every shard.
"""

import json

from kit import Site, eventually, main, need
from own_receiver import OwnReceiver


def check(site: Site) -> str | None:
    books = OwnReceiver.instead_of_the_bundled(site)

    def shards() -> int:
        return len(
            json.loads(site.operate("status", "--json", check=False) or "{}").get("shards", [])
        )

    site.do("PUT", "/v1/sales/older", {"title": "It fills the first shard", "currency": "GBP"})
    site.operate("backup", site.dir / "backup")
    backed_up = shards()
    site.join("l2")
    need(eventually(lambda: shards() > backed_up), "no shard was added")
    site.wait_healthy()
    site.sale(kind="live")
    need(site.do("GET", "/v1/sales/s/owner")["shard"] >= backed_up, "the sale is in an old shard")
    site.lot(1)
    books.stalled_sale = "s"
    site.hammer(1, "ann", 500)
    site.rostrum(1, "confirm")
    need(eventually(books.stalling.is_set), "no webhook came")
    site.lose("l1", "l2")
    site.kill("g1")
    export = site.dir / "export"
    site.restore_backup("--bookings", books.export(export))
    site.start("l1")
    cluster = ("--ledger", site.seeds, "--secrets", str(site.secrets))

    def confirmed() -> bool:
        vouch = site.run("vouch", "--bookings", books.export(export), *cluster, check=False)
        return vouch.returncode == 0

    need(eventually(lambda: len(books.bodies) >= backed_up), "no marks came")
    need(eventually(confirmed), "the restore was not confirmed")
    books.released.set()
    return "ann is charged for a lot that no ledger knows" if eventually(books.buyers) else None


main(check, ledgers=1)
