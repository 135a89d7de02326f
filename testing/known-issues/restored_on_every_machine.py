"""A restore that is run on every ledger machine must not make clusters that answer differently.

With --incomplete-bookings, none of them waits for the receiver to choose one, and with --replicas 1
none waits for other nodes. Each is started while the others are down, and the gateway is restarted
with no pinned cluster id.
"""

import json
import shutil

from kit import Site, eventually, main, need


def check(site: Site) -> str | None:
    site.sale(kind="live")
    site.lot(1)
    site.operate("backup", site.dir / "backup")
    site.lose(*site.ledgers)
    site.kill("g1")
    for node in site.ledgers:
        file = shutil.copy(site.dir / "backup", site.dir / f"backup-at-{node}")
        into = ("--name", node, "--data", str(site.dir / node), "--replicas", "1")
        site.run("restore", file, *into, "--bookings", site.dir / "books", "--incomplete-bookings")
    site.start("l1", "g1")
    site.do("POST", "/v1/sales/s/resume")
    site.hammer(1, "ann", 500)
    site.rostrum(1, "confirm")
    need(site.settles(1), "the sale to ann did not settle")
    site.kill("l1", "g1")
    site.start("l2", "g1")

    def shown_unsold() -> bool:
        answer = site.call("GET", "/v1/sales/s/lots/1")
        return answer.status == 200 and json.loads(answer.body)["status"] != "sold"

    return "a sold lot is shown unsold by another restore" if eventually(shown_unsold) else None


main(check)
