"""Strangers at one address must not take every connection that bidders and staff need."""

import contextlib
import socket

from kit import Site, main, need

MOST = 50
UPGRADE = (
    b"GET /v1/stream HTTP/1.1\r\nHost: gavel\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n"
    b"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n"
)


def check(site: Site) -> str | None:
    site.start("g2", more=("--max-connections", str(MOST)))
    site.sale()
    site.do("GET", "/v1/sales/s", via="g2")
    with contextlib.ExitStack() as strangers:
        opened = 0
        for _ in range(MOST + 5):
            address = ("127.0.0.1", site.ports["g2"])
            stream = socket.create_connection(address, 10, source_address=("127.0.0.2", 0))
            strangers.enter_context(stream).sendall(UPGRADE)
            opened += stream.recv(4096).startswith(b"HTTP/1.1 101")
        need(opened, "no stream opened")
        status = site.call("GET", "/v1/sales/s", via="g2").status
    return None if status == 200 else f"beside {opened} strangers' streams, staff got {status}"


main(check, ledgers=1)
