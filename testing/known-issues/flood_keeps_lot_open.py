"""Strangers who keep dialling a slow gateway should not let a bidder keep a lot open."""

import contextlib
import signal
import socket
import threading
import time

from kit import Site, eventually, main, need, rfc3339

FLOODERS = 8
SECONDS = 18


def check(site: Site) -> str | None:
    site.sale()
    token = site.token("ann")
    end = time.time() + 8
    site.lot(1, opening=100, ends_at=rfc3339(end))
    stated = site.state(1)["ends_at"]
    until = time.time() + SECONDS

    def dial() -> None:
        while time.time() < until:
            with contextlib.suppress(OSError):
                socket.create_connection(("127.0.0.1", site.ports["g1"]), 1).close()

    def starve() -> None:
        while time.time() < until:
            site.send(signal.SIGSTOP, "g1")
            time.sleep(0.025)
            site.send(signal.SIGCONT, "g1")
            time.sleep(0.005)

    threads = [threading.Thread(target=work) for work in [starve, *[dial] * FLOODERS]]
    for thread in threads:
        thread.start()
    while time.time() < until:
        site.call("POST", "/v1/sales/s/lots/1/bids", {"amount": 1}, token, f"k{time.time_ns()}")
        time.sleep(0.2)
    for thread in threads:
        thread.join()
    need(eventually(lambda: site.state(1)["status"] != "open"), "the lot never closed")
    moved = site.state(1)["ends_at"]
    return None if moved == stated else f"bids that were too low moved {stated} to {moved}"


main(check)
