"""Keeps the machines in step, and gathers their figures and traces on one of them."""

import json
import socket
import threading
import time
from collections import defaultdict
from dataclasses import dataclass, field
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

from layout import BARRIER_PORT, Layout

# Longer than a lead and the load tool's own patience together.
PATIENCE_SECONDS = 900
CLOCK_PINGS = 10
# Hundreds of machines that pinged at once would queue, and misjudge their clocks.
CLOCK_TURN_SECONDS = 0.01
KEEPALIVE = {socket.TCP_KEEPIDLE: 10, socket.TCP_KEEPINTVL: 5, socket.TCP_KEEPCNT: 10}


@dataclass
class Meeting:
    brought: dict[str, Any] = field(default_factory=dict)
    complete: threading.Event = field(default_factory=threading.Event)
    at: float = 0


class Server(ThreadingHTTPServer):
    request_queue_size = 2048
    # Closing then waits until every machine has had its last answer.
    daemon_threads = False

    def __init__(self, hosts: set[str]):
        super().__init__(("", BARRIER_PORT), Handler)
        self.hosts = set(hosts)
        self.meetings: dict[str, Meeting] = defaultdict(Meeting)
        self.files: dict[str, bytes] = {}
        self.lock = threading.Lock()

    def attend(self, name: str, host: str, brought: Any, shared: bool) -> dict[str, Any]:
        with self.lock:
            meeting = self.meetings[name]
            meeting.brought[host] = brought
            self.complete_meetings()
        meeting.complete.wait(PATIENCE_SECONDS)
        with self.lock:
            absent = sorted(self.hosts - meeting.brought.keys())
            return {
                "at": meeting.at,
                "absent": absent,
                "brought": meeting.brought if shared else {},
            }

    def leave(self, host: str) -> None:
        """The others go on without a machine that is lost, and the results name it."""
        with self.lock:
            self.hosts.discard(host)
            self.complete_meetings()

    def complete_meetings(self) -> None:
        for meeting in self.meetings.values():
            if not meeting.complete.is_set() and self.hosts <= meeting.brought.keys():
                meeting.at = time.time()
                meeting.complete.set()


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: Server
    host = ""

    def handle(self) -> None:
        self.connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        for option, value in KEEPALIVE.items():
            self.connection.setsockopt(socket.IPPROTO_TCP, option, value)
        try:
            super().handle()
        finally:
            self.server.leave(self.host)

    def do_POST(self) -> None:
        self.host, brought, shared = json.loads(self.body())
        self.answer(json.dumps(self.server.attend(self.path, self.host, brought, shared)).encode())

    def do_PUT(self) -> None:
        self.server.files[self.path] = self.body()
        self.answer(b"")

    def do_GET(self) -> None:
        if self.path == "/time":
            self.answer(str(time.time()).encode())
        else:
            self.answer(self.server.files.pop(self.path, b""))

    def body(self) -> bytes:
        return self.rfile.read(int(self.headers["Content-Length"]))

    def answer(self, body: bytes) -> None:
        self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))


class Barrier:
    """One machine's side. The accounts machine also serves, and is the one that reports."""

    def __init__(self, layout: Layout):
        self.host = layout.host
        self.turn = sorted(layout.hosts).index(layout.host)
        self.meetings = 0
        self.server = Server(layout.hosts) if layout.host == layout.accounts else None
        if self.server:
            threading.Thread(target=self.server.serve_forever, daemon=True).start()
        self.connection = HTTPConnection(layout.accounts, BARRIER_PORT)
        deadline = time.monotonic() + PATIENCE_SECONDS
        while not self.connection.sock:
            try:
                self.connection.connect()
            except OSError:
                if time.monotonic() > deadline:
                    raise
                time.sleep(0.5)
        self.meet()
        if self.server:
            # Otherwise a machine that begins its next command early would join this one.
            self.server.shutdown()
            self.server.socket.close()

    def call(self, method: str, path: str, body: bytes | None = None) -> bytes:
        self.connection.request(method, path, body)
        return self.connection.getresponse().read()

    def meet(self, brought: Any = None, shared: bool = False) -> Meeting:
        """Waits for every machine. Unless shared, what they bring goes only to the reporter."""
        self.meetings += 1
        name = f"/{self.meetings}"
        answer = json.loads(
            self.call("POST", name, json.dumps([self.host, brought, shared]).encode())
        )
        if answer["absent"]:
            raise SystemExit(f"gave up waiting for {', '.join(answer['absent'])}")
        return (
            self.server.meetings[name]
            if self.server
            else Meeting(answer["brought"], at=answer["at"])
        )

    def clock_offset(self) -> float:
        """The seconds to add to this machine's clock to get the reporting machine's."""

        def ping() -> tuple[float, float]:
            sent = time.time()
            theirs = float(self.call("GET", "/time"))
            trip = time.time() - sent
            time.sleep(0.02)
            return trip, theirs - sent - trip / 2

        time.sleep(self.turn * CLOCK_TURN_SECONDS)
        return min(ping() for _ in range(CLOCK_PINGS))[1]

    def close(self) -> None:
        self.connection.close()
        if self.server:
            self.server.server_close()
