"""A stranger's idle connections must not keep health checks from a ledger's monitor port."""

import contextlib
import socket
import time

from kit import Site, main, need

CONNECTIONS = 300
ROUNDS = 3


def check(site: Site) -> str | None:
    site.ports["monitor"] = site.ports["l1"] + 3
    need(site.call("GET", "/healthz", via="monitor").status == 200, "the monitor does not answer")
    with contextlib.ExitStack() as idle:
        # The monitor hangs up on each after some seconds, so the stranger keeps at it.
        for _ in range(ROUNDS):
            for _ in range(CONNECTIONS):
                stranger = idle.enter_context(socket.socket())
                stranger.setblocking(False)
                stranger.connect_ex(("127.0.0.1", site.ports["monitor"]))
                time.sleep(0.005)
            answer = site.call("GET", "/healthz", via="monitor")
            if answer.status != 200:
                return f"/healthz got {answer.body.decode()}"
    return None


main(check, ledgers=1)
