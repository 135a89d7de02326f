"""After a restore, no receiver should book a webhook of the lost cluster.

This one follows the guide of 0.3.0, so shard 0's token counts for shard 0 alone. It stalls over a
webhook from a shard that was made after the backup, until the recovery is finished.
"""

import json
import re
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from kit import Site, main, need, within


class Receiver:
    """It checks no signature. Ann's settlement waits for `go_on`."""

    def __init__(self, port: int) -> None:
        self.books: dict[str, str] = {}
        self.tokens: dict[int, int] = {}
        self.lock = threading.Lock()
        self.stalled_shard = 0
        self.stalled, self.go_on = threading.Event(), threading.Event()
        take = self.take

        class Handler(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                self.answer(200)

            def do_POST(self) -> None:
                body = self.rfile.read(int(self.headers["Content-Length"])).decode()
                shard, token = map(int, re.findall(r"\d+", self.headers["Gavel-Fence"]))
                self.answer(take(body, shard, token))

            def answer(self, status: int) -> None:
                self.send_response_only(status)
                self.send_header("Content-Length", "0")
                self.send_header("Connection", "close")
                self.end_headers()

        server = ThreadingHTTPServer(("127.0.0.1", port), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()

    def take(self, body: str, shard: int, token: int) -> int:
        settlement = json.loads(body)
        if settlement["buyer"] == "ann":
            self.stalled_shard = shard
            self.stalled.set()
            self.go_on.wait()
        with self.lock:
            self.tokens[shard] = max(token, self.tokens.get(shard, 0))
            if settlement["id"] not in self.books and token < self.tokens[shard]:
                return 412
            return 200 if self.books.setdefault(settlement["id"], body) == body else 422

    def export(self, file: Path) -> Path:
        with self.lock:
            file.write_text("".join(body + "\n" for body in self.books.values()))
        return file


def check(site: Site) -> str | None:
    site.kill("books")
    receiver = Receiver(site.ports["books"])
    # With a sale in every shard, the next one goes to the shard that the new node brings.
    for n in range(3):
        site.do(
            "PUT", f"/v1/sales/other{n}", {"title": "Another", "currency": "GBP", "kind": "live"}
        )
        site.do("PUT", f"/v1/sales/other{n}/lots/1", {"title": "A lot", "opening": 1})
    site.operate("backup", site.dir / "backup")
    site.join("l4")
    need(
        within(30, lambda: len(json.loads(site.operate("status", "--json"))["shards"]) == 5),
        "no new shard",
    )
    site.wait_healthy()
    site.sale(kind="live")
    site.lot(1)
    site.hammer(1, "ann", 500)
    site.rostrum(1, "confirm")
    need(receiver.stalled.wait(20), "no webhook came")
    need(receiver.stalled_shard == 4, "the sale is not in the new shard")

    site.lose(*site.ledgers)
    site.kill("g1")
    site.ledgers.remove("l4")
    export = site.dir / "bookings.jsonl"
    into = ("--name", "l1", "--data", str(site.dir / "l1"))
    site.run("restore", site.dir / "backup", *into, "--bookings", receiver.export(export))
    site.start(*site.ledgers, "g1")
    need(within(60, lambda: len(receiver.books) == 4), "the marks did not come")
    site.operate("vouch", "--bookings", receiver.export(export))

    receiver.go_on.set()
    if not within(5, lambda: '"ann"' in receiver.export(export).read_text()):
        return None
    site.sale(kind="live")
    site.lot(1)
    site.hammer(1, "bob", 700)
    site.rostrum(1, "confirm")
    return (
        "a lot that is booked to ann was sold again" if site.state(1)["status"] == "sold" else None
    )


main(check)
