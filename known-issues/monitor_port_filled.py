"""A stranger's idle connections must not keep health checks from a ledger's monitor port."""

import contextlib
import socket

from kit import Site, main, need

CONNECTIONS = 300


def check(site: Site) -> str | None:
    site.ports["monitor"] = site.ports["l1"] + 3
    need(site.call("GET", "/healthz", via="monitor").status == 200, "the monitor does not answer")
    with contextlib.ExitStack() as idle:
        for _ in range(CONNECTIONS):
            idle.enter_context(socket.create_connection(("127.0.0.1", site.ports["monitor"]), 10))
        answer = site.call("GET", "/healthz", via="monitor")
    return None if answer.status == 200 else f"/healthz got {answer.body.decode()}"


main(check, ledgers=1)
