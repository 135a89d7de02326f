"""Strangers must not keep out the stream of a bidder who seems to share their address."""

import contextlib
import socket

from kit import Site, main, need

MOST = 50
UPGRADE = (
    b"GET /v1/stream HTTP/1.1\r\nHost: gavel\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n"
    b"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n"
)


def opens(site: Site, kept: contextlib.ExitStack) -> bool:
    stream = kept.enter_context(socket.create_connection(("127.0.0.1", site.ports["g2"]), 10))
    stream.sendall(UPGRADE)
    return stream.recv(4096).startswith(b"HTTP/1.1 101")


def check(site: Site) -> str | None:
    site.start("g2", more=("--max-connections", str(MOST)))
    site.sale()
    site.do("GET", "/v1/sales/s", via="g2")
    with contextlib.ExitStack() as strangers:
        opened = 0
        for _ in range(MOST + 5):
            opened += opens(site, strangers)
        need(opened, "no stream opened")
        if opens(site, strangers):
            return None
    return f"beside {opened} strangers' streams, a newcomer could not open one to sign in on"


main(check, ledgers=1)
