"""What these drills share: a cluster whose nodes may be of different releases, and the verdict.

Run a drill with python3. It exits 0 if all held, 1 if not, and 2 if it cannot judge. OLD_GAVEL
names the `gavel` of a built 0.7.0. A few drills also need GAVEL_060 or GAVEL_050.
"""

import json
import os
import signal
import sys
import threading
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any, NoReturn

sys.dont_write_bytecode = True
sys.path.append(str(Path(__file__).resolve().parents[1] / "known-issues"))
import kit

FORMAT = 7
broken: list[str] = []


def expect(what: str, found: object, wanted: object = True) -> None:
    print(f"{'held ' if found == wanted else 'BROKE'} {what}: {found}", flush=True)
    if found != wanted:
        broken.append(what)


def outcome(answer: kit.Answer) -> str | int:
    """A refusal's code, or else the status."""
    return json.loads(answer.body)["code"] if answer.status >= 400 else answer.status


class Cluster(kit.Site):
    """`options` are added at each start, by the first letter of the node's name."""

    def __init__(self, site: kit.Site) -> None:
        self.__dict__ = site.__dict__
        self.options: dict[str, tuple[str, ...]] = {"l": ("--house-networks", "loopback")}

    def start(self, *names: str, more: tuple[str, ...] = (), known_as: str = "") -> None:
        for name in names:
            super().start(name, more=(*self.options.get(name[0], ()), *more), known_as=known_as)

    def use_archive(self, folder: Path) -> None:
        folder.mkdir(exist_ok=True)
        self.options["l"] += ("--archive", str(folder))

    def use_release(self, variable: str) -> None:
        """For whatever starts from now on. An empty name stands for this checkout."""
        self.gavel = Path(os.environ[variable]) if variable else kit.GAVEL

    def restart(self, *names: str) -> None:
        for name in names:
            self.kill(name, by=signal.SIGKILL if name[0] == "g" else signal.SIGTERM)
            self.start(name)
            if name[0] == "l":
                self.wait_healthy()
            else:
                self.wait_ready(name)

    def wait_ready(self, name: str) -> None:
        ready = kit.eventually(lambda: self.call("GET", "/readyz", via=name).status == 200)
        kit.need(ready, f"{name} is not ready")

    def wait_format(self, number: int = FORMAT) -> None:
        begun = kit.eventually(
            lambda: json.loads(self.operate("status", "--json"))["format"] == number
        )
        kit.need(begun, f"format {number} did not begin")

    def staff(self, name: str, house: str = "north") -> str:
        words = ("--role", "admin", "--house", house, "--secrets", self.secrets)
        return self.run("token", name, *words).stdout.strip()

    def sell(self, lot: int, bidder: str, amount: int) -> None:
        self.lot(lot)
        self.hammer(lot, bidder, amount)
        self.rostrum(lot, "confirm")


def serve(answer: Callable[[bytes], tuple[int, Any]]) -> str:
    """Starts a loopback server that answers each body with a status and JSON. Returns its URL."""

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            status, body = answer(self.rfile.read(int(self.headers["Content-Length"] or 0)))
            self.send_response(status)
            self.end_headers()
            self.wfile.write(json.dumps(body).encode())

        do_GET = do_POST

        def log_message(self, format: str, *args: Any) -> None:
            pass

    server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}/"


def main(drill: Callable[[Cluster], None], ledgers: int = 3) -> NoReturn:
    def check(site: kit.Site) -> str:
        drill(Cluster(site))
        return "; ".join(broken)

    kit.main(check, ledgers, founded=False)
