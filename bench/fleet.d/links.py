"""The links between regions: how a bare TCP echo fares on them, and cutting them."""

import atexit
import json
import math
import re
import socket
import socketserver
import struct
import subprocess
import sys
import threading
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

ECHO_PORT = 8189
# About as often, and as large, as a lane's messages in a storm.
ECHO_SECONDS = 0.005
MESSAGE = struct.Struct("d192x")
TABLE = "inet gavel_regions"
JITTER_SECONDS = 0.005


class Echo(socketserver.StreamRequestHandler):
    disable_nagle_algorithm = True

    def handle(self) -> None:
        with suppress(OSError):
            while received := self.connection.recv(65536):
                self.wfile.write(received)


class EchoServer(socketserver.ThreadingTCPServer):
    allow_reuse_address = daemon_threads = True


def serve_echoes() -> None:
    server = EchoServer(("", ECHO_PORT), Echo)
    threading.Thread(target=server.serve_forever, daemon=True).start()


def time_echoes(host: str, seconds: float) -> list[int]:
    """The median, p99 and longest round trip in ms. Each message is sent when it is due."""
    count = round(seconds / ECHO_SECONDS)
    with socket.create_connection((host, ECHO_PORT), timeout=30) as link:
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

        def send() -> None:
            began = time.monotonic()
            for due in (began + i * ECHO_SECONDS for i in range(count)):
                time.sleep(max(0, due - time.monotonic()))
                link.sendall(MESSAGE.pack(due))

        threading.Thread(target=send, daemon=True).start()
        with link.makefile("rb") as echoes:
            sent = (MESSAGE.unpack(echoes.read(MESSAGE.size))[0] for _ in range(count))
            trips = sorted(time.monotonic() - due for due in sent)
    return [round(1000 * trips[int(share * (count - 1))]) for share in (0.5, 0.99, 1)]


def delay(seconds: dict[str, float]) -> None:
    """Holds up what this machine sends those hosts, until this process ends. It needs root."""
    far = {socket.gethostbyname(h): [s, 0, math.inf, JITTER_SECONDS] for h, s in seconds.items()}
    checker = Path(__file__).parents[2] / "testing/checker"
    relay = subprocess.Popen([sys.executable, "-Bm", "drill.links", json.dumps(far)], cwd=checker)
    atexit.register(relay.kill)


def bytes_sent() -> Counter[str]:
    """On this machine's open connections, by the other end's address."""
    listing = subprocess.run(["ss", "-tinHO"], check=True, capture_output=True, text=True).stdout
    sent: Counter[str] = Counter()
    for line in listing.splitlines():
        if count := re.search(r"bytes_sent:(\d+)", line):
            address = line.split()[4].rpartition(":")[0].strip("[]").removeprefix("::ffff:")
            sent[address] += int(count[1])
    return sent


@contextmanager
def deaf_to(hosts: list[str], mute: bool = False) -> Iterator[None]:
    """This machine drops whatever those send it, and if `mute` what it sends them. It needs root and nft."""
    addresses = ", ".join(map(socket.gethostbyname, hosts))
    chains = " ".join(
        f"chain {hook} {{ type filter hook {hook} priority 0; ip {end} {{ {addresses} }} drop; }};"
        for hook, end in [("input", "saddr"), ("output", "daddr")][: 1 + mute]
    )
    subprocess.run(["nft", f"table {TABLE} {{ {chains} }}"], check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", f"delete table {TABLE}"], check=True)
