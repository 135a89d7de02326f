"""Bare WebSockets to a gateway, and a crowd of them that bids faster than one lane can read."""

import contextlib
import json
import resource
import select
import socket
import threading
import time
from collections.abc import Iterator

from kit import Site, need

BIDDERS = 2000
UPGRADE = (
    b"GET /v1/stream HTTP/1.1\r\nHost: gavel\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n"
    b"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n"
)


def frame(**message: object) -> bytes:
    text = json.dumps(message, separators=(",", ":")).encode()
    size = bytes([128 | len(text)]) if len(text) < 126 else b"\xfe" + len(text).to_bytes(2, "big")
    return b"\x81" + size + bytes(4) + text


def signed_in(site: Site, bidder: str) -> socket.socket:
    stream = socket.create_connection(("127.0.0.1", site.ports["g1"]), 30)
    stream.sendall(UPGRADE)
    need(stream.recv(4096).startswith(b"HTTP/1.1 101"), "a stream did not open")
    stream.sendall(frame(type="auth", token=site.token(bidder)))
    return stream


def comes(stream: socket.socket, text: str, seconds: float) -> bool:
    """Open the stream before a crowd's, since `select` takes only low descriptors."""
    seen, deadline = b"", time.monotonic() + seconds
    while text.encode() not in seen:
        if not select.select([stream], [], [], max(0, deadline - time.monotonic()))[0]:
            return False
        more = stream.recv(1 << 16)
        need(more, f"the stream closed before {text}")
        seen += more
    return True


class Crowd:
    """Bidders on g1 who each send one bid on a lot again and again, and read every answer."""

    def __init__(self, site: Site, lot: int) -> None:
        most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
        self.retries = frame(type="bid", sale="s", lot=str(lot), key="k", amount=1) * 500
        self.streams = [signed_in(site, f"crowd{n}") for n in range(BIDDERS)]

    @contextlib.contextmanager
    def retrying(self) -> Iterator[None]:
        over = threading.Event()
        sender = threading.Thread(target=self.send_until, args=(over,))
        sender.start()
        try:
            yield
        finally:
            over.set()
            sender.join()

    def send_until(self, over: threading.Event) -> None:
        sent = dict.fromkeys(self.streams, 0)
        for stream in self.streams:
            stream.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 16 << 10)
            stream.setblocking(False)
        while not over.wait(0.2):
            for stream in self.streams:
                with contextlib.suppress(OSError):
                    sent[stream] += stream.send(self.retries[sent[stream] % len(self.retries) :])
                with contextlib.suppress(OSError):
                    stream.recv(1 << 17)
