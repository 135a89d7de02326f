"""After a vouch nothing may be sold until staff resume, even if nodes that were named lost return."""

import signal
import subprocess
import time

from kit import GAVEL, Site, main, need, rfc3339, within


def check(site: Site) -> str | None:
    site.use("0.3.0")
    old = site.gavel
    site.found()
    site.sale()
    site.lot(1, ends_at=rfc3339(time.time() + 3600))
    ann = site.token("ann")
    site.gavel = GAVEL
    site.kill("l1", by=signal.SIGTERM)
    site.start("l1")
    site.wait_healthy()

    site.reboot(*site.ledgers, "g1")
    site.start("l1", "g1")
    time.sleep(6)
    words = ["vouch", "--lost", "l2,l3", "--bookings", str(site.dir / "books")]
    words += ["--ledger", site.seeds, "--secrets", str(site.secrets)]
    site.processes["vouch"] = vouch = subprocess.Popen([GAVEL, *words], stdout=subprocess.PIPE)
    need(vouch.stdout and b"Vouching" in vouch.stdout.readline(), "the vouch did not begin")
    site.gavel = old
    site.start("l2", "l3")

    def has_receipt() -> bool:
        bid = {"amount": 20, "kind": "exact"}
        answer = site.call("POST", "/v1/sales/s/lots/1/bids", bid, ann, f"k{time.time_ns()}")
        return answer.status == 201

    sold = within(20, has_receipt)
    return "two ledgers of 0.3.0 gave a receipt that the upgrade will lose" if sold else None


main(check, founded=False)
