"""An accounts system that has only the webhook, and keeps a token for each shard's number."""

import json
import re
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

from kit import Site


class OwnReceiver:
    def __init__(self, port: int = 0) -> None:
        self.bodies: dict[str, bytes] = {}
        self.tokens: dict[int, int] = {}
        self.stalled_sale = ""
        self.stalling, self.released = threading.Event(), threading.Event()
        receiver = self

        class Handler(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                body = self.rfile.read(int(self.headers["Content-Length"]))
                self.answer(receiver.book(body, self.headers["Gavel-Fence"]))

            def do_GET(self) -> None:
                self.answer(200)

            def answer(self, status: int) -> None:
                self.send_response(status)
                self.send_header("Content-Length", "0")
                self.end_headers()

            def log_message(self, format: str, *args: Any) -> None:
                pass

        self.server = server = ThreadingHTTPServer(("127.0.0.1", port), Handler)
        self.url = f"http://127.0.0.1:{server.server_port}/"
        threading.Thread(target=server.serve_forever, daemon=True).start()

    @staticmethod
    def instead_of_the_bundled(site: Site) -> "OwnReceiver":
        site.kill("books")
        return OwnReceiver(site.ports["books"])

    def book(self, body: bytes, fence: str) -> int:
        charge = json.loads(body)
        if charge["sale"] == self.stalled_sale:
            self.stalling.set()
            self.released.wait()
        shard, token = map(int, re.findall(r"\d+", fence))
        self.tokens[shard] = max(token, self.tokens.get(shard, 0))
        if charge["id"] not in self.bodies and token < self.tokens[shard]:
            return 412
        return 200 if self.bodies.setdefault(charge["id"], body) == body else 422

    def stop(self) -> None:
        self.server.shutdown()
        self.server.server_close()

    def buyers(self) -> list[str]:
        return [it["buyer"] for it in map(json.loads, list(self.bodies.values())) if it["buyer"]]

    def export(self, file: Path) -> Path:
        file.write_bytes(b"".join(body + b"\n" for body in list(self.bodies.values())))
        return file
