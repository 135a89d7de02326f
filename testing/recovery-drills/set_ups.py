"""A ledger that cannot write its notes says so, and a kubelet's probes hide no dead balancer.

The status says what the close then awaits.
"""

import contextlib
import threading
import time
import urllib.request

from drill import Cluster, expect, main
from kit import eventually, rfc3339


def keep_checking(address: str) -> threading.Event:
    running = threading.Event()

    def check() -> None:
        while running.wait():
            with contextlib.suppress(OSError):
                urllib.request.urlopen(f"http://{address}/readyz", timeout=1).close()
            time.sleep(0.5)

    running.set()
    threading.Thread(target=check, daemon=True).start()
    return running


def drill(site: Cluster) -> None:
    notes = site.dir / "notes"
    notes.touch()
    checks, probes = (f"127.0.0.1:{site.ports['g1'] + n}" for n in (10, 11))
    site.options = {"l": ("--notes", str(notes)), "g": ("--checks", checks, "--probes", probes)}
    balancer = keep_checking(checks)
    keep_checking(probes)
    site.found()
    expect("the status names the ledger", site.says("l1 is UNGUARDED"))
    notes.unlink()
    expect("until it can write", eventually(lambda: "UNGUARDED" not in site.operate("status")))
    expect("which it has done", any(notes.iterdir()))

    time.sleep(12)  # A shorter run of checks may be a person's.
    site.sale()
    site.lot(1, ends_at=rfc3339(time.time() + 12))
    site.bid(1, "ann", 10)
    balancer.clear()
    awaits = "sale s awaits a gateway that takes clients"
    expect("the lot stays open, and the status says why", site.says(awaits))
    expect("so does the log", eventually(lambda: awaits in (site.dir / "l1.log").read_text()))
    balancer.set()
    expect("it closes with the balancer", eventually(lambda: site.booked() == [("ann", 10)]))
    expect("and the status is quiet", "overdue" not in site.operate("status"))


main(drill, ledgers=1)
