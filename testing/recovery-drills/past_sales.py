"""Finished sales are packed, and then disks fail. Every page is read first, and compared after.

    past_sales.py EVENT

With no EVENT, it lists them.
"""

import json
import os
import random
import re
import shutil
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from drill import Cluster, expect, kit, main, outcome, serve
from unattended import Bidder

NAME = "Zebulon Quux"
TERMS = {
    "title": "Past",
    "currency": "GBP",
    "registration": "open",
    "soft_close_ms": 0,
    "increments": [{"from": 0, "step": 1}],
    "premium": [{"from": 0, "bps": 2000}],
}
OF_A_SALE = (
    "/lots /lots?search=Vase%207 /lots?closed=true /lots/1 /lots/1/entry /lots/1/bids"
    " /lots/1/history /lots/1/settlement /lots/1/sealed-bids /history /results /results.csv"
    " /results?search=Vase /invoices /invoices/ann /bidders /bidders?search=zeb /bidders/ann"
    " /bidders/ann/bids /book /events /conditions /conditions?version=1 /summary /import /hold"
).split()
OF_A_BIDDER = "/my/bids /my/invoice /my/registration /my/watchlist".split()
Pages = dict[str, kit.Answer]


class Site(Cluster):
    def __init__(self, site: kit.Site) -> None:
        super().__init__(site)
        self.sales: list[str] = []
        self.keyed: list[tuple[str, str, Any, str, str]] = []

    def retire_after(self, millis: int) -> None:
        os.environ["GAVEL_RETIRE_AFTER_MS"] = str(millis)

    def begin_retiring(self) -> None:
        self.retire_after(2000)
        self.restart(*self.ledgers)

    def keyed_call(self, method: str, path: str, body: Any, token: str = "") -> None:
        self.keyed.append((method, path, body, token, f"key-{len(self.keyed)}"))
        self.do(method, path, body, token=token, key=self.keyed[-1][-1])

    def add_sale(self, sale: str, lots: int) -> None:
        """Lots 1 to 3 are sold."""
        path, ann = f"/v1/sales/{sale}", self.token("ann")
        fee = {"code": "fee", "title": "Fee", "every_lot": True, "flat": 7}
        self.do("PUT", path, {**TERMS, "kind": "live", "book": "sealed", "charges": [fee]})
        for first in range(1, lots + 1, 50):
            some = [
                {"lot": str(n), "title": f"Vase {n}", "opening": 1}
                | {"description": os.urandom(2000).hex()}
                for n in range(first, min(first + 50, lots + 1))
            ]
            self.do("POST", f"{path}/lots", some)
        accepts = {"accepts_conditions": 1}
        self.keyed_call("PUT", f"{path}/conditions", {"text": "As seen"})
        self.keyed_call("PUT", f"{path}/my/registration", {"name": "Ann", **accepts}, ann)
        self.do("PUT", f"{path}/bidders/zeb", {"name": NAME}, key="zeb")
        self.do("PUT", f"{path}/my/watchlist/2", token=ann)
        for lot in (f"{path}/lots/{n}" for n in (1, 2, 3)):
            self.keyed_call("POST", f"{lot}/bids", {"amount": 500, "kind": "max"}, ann)
            for action in "open", "hammer", "confirm":
                step = {"action": action, "version": self.do("GET", lot)["version"]}
                self.keyed_call("POST", f"{lot}/rostrum", step)
        self.keyed_call("POST", f"{path}/end", {"reason": "over"})
        self.sales.append(sale)
        self.wait_settled()

    def status(self) -> Any:
        return json.loads(self.operate("status", "--json", check=False) or "{}")

    def wait_settled(self) -> None:
        def is_settled() -> bool:
            return not any(
                it["open_lots"] or it["unsettled_lots"] for it in self.status()["shards"]
            )

        kit.need(kit.eventually(is_settled), "the sales did not settle")

    def pages(self, get: Callable[..., kit.Answer] | None = None) -> Pages:
        get, found = get or self.decided, {}
        for sale in (f"/v1/sales/{it}" for it in self.sales):
            found |= {sale + it: get("GET", sale + it) for it in OF_A_SALE}
            found |= {
                sale + it: get("GET", sale + it, token=self.token("ann")) for it in OF_A_BIDDER
            }
        return found

    def retries(self) -> Pages:
        return {
            f"{path} {key}": self.decided(method, path, body, token=token, key=key)
            for method, path, body, token, key in self.keyed
        }

    def feed(self) -> list[Any]:
        events, page = [], self.do("GET", "/v1/events")
        while page["events"]:
            events += page["events"]
            page = self.do("POST", "/v1/events", {"after": page["next"]})
        return sorted((it for it in events if it["sale"]), key=lambda it: it["id"])

    def bookings(self, sale: str) -> list[Any]:
        return self.do("GET", f"/v1/settlements?sale={sale}", via="books")["settlements"]

    def adjust(self, sale: str, hammer: int) -> kit.Answer:
        path = f"/v1/sales/{sale}/lots/3/adjustments"
        return self.decided("POST", path, {"hammer": hammer}, key=f"adjust-{hammer}")

    def backup_has(self, text: str) -> bool:
        file = self.dir / f"backup-{time.time_ns()}"
        self.operate("backup", file)
        decrypt = Path(__file__).resolve().parents[1] / "print-backup/run"
        return text.encode() in subprocess.check_output([decrypt, file, self.secrets])

    def is_ready(self, name: str) -> bool:
        self.ports["monitor"] = self.ports[name] + 3
        return self.call("GET", "/readyz", via="monitor").status == 200

    def renew(self) -> None:
        self.operate("archive", "--renew")
        self.wait_healthy()

    def restore(self) -> None:
        self.kill("g1", "books")
        self.lose(*self.ledgers)
        self.start("books", *self.ledgers)
        words = ("--archive", self.dir / "archive", "--whole-archive", "--call-houses")
        self.operate("restore", *words)
        self.restart("books", "g1")

    def hide_packs(self) -> list[Path]:
        """The rows of these small shards fit in a snapshot's first part."""
        snapshots = {it.parent for it in (self.dir / "archive").glob("*/snapshots/*/*")}
        parts = [part for it in snapshots for part in sorted(it.iterdir())[1:]]
        for number, part in enumerate(parts):
            part.rename(self.dir / f"hidden-{number}")
        return parts

    def put_back(self, parts: list[Path]) -> None:
        for number, part in enumerate(parts):
            (self.dir / f"hidden-{number}").rename(part)


def compare(what: str, found: Pages, wanted: Pages) -> None:
    changed = [name for name in wanted if found[name] != wanted[name]]
    for name in changed[:8]:
        same = len(os.path.commonprefix([wanted[name].body, found[name].body]))
        print(
            name, *(it[name].body[max(0, same - 60) :][:200] for it in (wanted, found)), sep="\n  "
        )
    expect(f"{what}: those of {len(wanted)} that changed", changed, [])


def lasting(pages: Pages) -> Pages:
    """A recovery lifts these numbers, and cursors carry them."""
    lifted = rb'"(version|edition|revision)":\d+|"next":"[^"]*"'
    return {name: it._replace(body=re.sub(lifted, b"", it.body)) for name, it in pages.items()}


def kills(site: Site, newest: bool = True) -> None:
    """Nodes die while sales retire and revive. Then a resend, an erasure and a late webhook."""
    site.use_archive(site.dir / "archive")
    site.use_release("" if newest else "OLD_GAVEL")
    site.found()
    heard: set[str] = set()
    listening = threading.Event()

    def hear(body: bytes) -> tuple[int, Any]:
        if not listening.is_set():
            return 503, {}
        heard.add(json.loads(body)["id"])
        return 200, {}

    site.do("PUT", "/v1/webhooks/crm", {"url": serve(hear)})
    for sale, lots in ("a", 700), ("b", 20), ("c", 20):
        site.add_sale(sale, lots)
    if not newest:
        site.use_release("")
        site.restart("books", "g1", *site.ledgers)
        site.wait_format()
    retries, pages, feed = site.retries(), site.pages(), site.feed()
    booked = [site.bookings(sale) for sale in site.sales]
    site.begin_retiring()
    for name in site.ledgers:
        time.sleep(3)
        threading.Timer(random.uniform(0, 0.2), site.kill, [name]).start()
        compare("old keys", site.retries(), retries)
        site.processes[name].wait()
        site.start(name)
        site.wait_healthy()
    time.sleep(5)
    compare("pages", site.pages(), pages)
    expect(f"the feed of {len(feed)} is the same", site.feed() == feed)
    listening.set()
    expect("the webhook has it all", kit.eventually(lambda: heard >= {it["id"] for it in feed}))
    site.operate("resend")
    site.wait_settled()
    expect("a resend books nothing", [site.bookings(sale) for sale in site.sales] == booked)
    time.sleep(6)
    expect("a backup has the name", site.backup_has(NAME))
    site.do("POST", "/v1/bidders/zeb/erase", {})
    for moment in "at once", "later":
        expect(f"and {moment} not", not site.backup_has(NAME))
        time.sleep(6)
    retry = site.decided("PUT", "/v1/sales/a/bidders/zeb", {"name": NAME}, key="zeb")
    expect("the key that named him", outcome(retry), "erased")
    first = site.adjust("a", 77)
    time.sleep(6)
    expect("an adjustment and its retry", first.status == 200 and site.adjust("a", 77) == first)
    site.operate("restore", "--archive", site.dir / "archive", "--check")


def replaced_disks(site: Site) -> None:
    """Each disk is replaced as soon as the last one's node is ready, as Kubernetes would."""
    site.found()
    site.add_sale("a", 15_000)
    pages = site.pages()
    site.begin_retiring()
    time.sleep(25)
    for name in site.ledgers:
        site.lose(name)
        site.start(name)
        while not site.is_ready(name):
            time.sleep(0.02)
    expect("the status is healthy", kit.within(30, lambda: site.status().get("healthy")))
    compare("pages", site.pages(site.call), pages)


def restores(site: Site) -> None:
    """A restore of a restore that never had the packs, and then one from its own folder alone."""
    site.use_archive(site.dir / "archive")
    site.found()
    for sale, lots in ("a", 700), ("b", 20):
        site.add_sale(sale, lots)
    pages, feed = site.pages(), site.feed()
    site.begin_retiring()
    time.sleep(8)
    site.renew()
    parts = site.hide_packs()
    site.restore()
    site.sales = ["b"]
    site.wait_ready("g1")
    given = [name for name, it in site.pages(site.call).items() if it.status != 503]
    expect("with no packs", given, [f"/v1/sales/b/{it}" for it in ("summary", "import", "hold")])
    page = site.call("GET", "/v1/events")
    expect("the feed does not end early", page.status == 503 or b'"sale"' in page.body)
    cluster = ("--ledger", site.seeds, "--secrets", site.secrets)
    backup = site.run("backup", site.dir / "backup", *cluster, check=False)
    expect("a backup is refused", "past sales" in backup.stderr)
    vouch = site.run("vouch", "--bookings", site.dir / "books", *cluster, check=False)
    expect("so are bookings", "has yet to copy the past sale" in vouch.stderr)
    site.restore()
    site.put_back(parts)
    site.sales = ["a", "b"]
    site.wait_healthy()
    compare("pages", lasting(site.pages()), lasting(pages))
    time.sleep(8)
    newest = max((site.dir / "archive").glob("*/log"), key=lambda it: it.stat().st_mtime).parent
    for folder in (site.dir / "archive").glob("*/snapshots"):
        if folder.parent != newest:
            shutil.rmtree(folder)
    site.restore()
    site.wait_healthy()
    compare("pages from its own folder", lasting(site.pages()), lasting(pages))
    expect("the feed is the same", site.feed() == feed)


def large_revival(site: Site) -> None:
    """A sale of 60 MB revives beside live bids, while a node is drained. Then a vouch."""
    site.use_archive(site.dir / "archive")
    site.found()
    site.add_sale("a", 15_000)
    site.begin_retiring()
    time.sleep(25)
    bidders = [Bidder(site, f"s{n}") for n in range(3)]
    time.sleep(3)
    began = time.monotonic()
    expect("the adjustment", site.adjust("a", 77).status, 200)
    took = time.monotonic() - began
    times = [[at for at, _ in each.receipts] + [time.monotonic()] for each in bidders]
    gap = max(b - a for each in times for a, b in zip(each, each[1:]) if b > began)
    expect(
        f"failed bids in its {took:.1f} s, {gap:.2f} s apart at most",
        sum(it.errors for it in bidders),
        0,
    )
    kit.need(
        kit.eventually(lambda: not any(it["unsettled_lots"] for it in site.status()["shards"])),
        "unbooked",
    )
    pages, booked = site.pages(), site.bookings("a")
    time.sleep(20)
    site.join("l4")
    site.operate("drain", "l1")
    site.lose("l1")
    expect("changed receipts", sum(each.changed_receipts() for each in bidders), 0)
    site.lose("l2", "l3")
    site.ledgers = ["l2", "l3", "l4"]
    site.advertised["l4"] = site.address("l4")
    site.start("l2", "l3")
    site.vouch("--lost", "l2,l3", "--bookings", site.dir / "books")
    site.restart("g1")
    site.wait_healthy()
    compare("pages from the newcomer's disk", lasting(site.pages()), lasting(pages))
    expect("the books are the same", site.bookings("a") == booked)


EVENTS: dict[str, Callable[[Site], None]] = {
    "kills": kills,
    "kills-upgraded": lambda site: kills(site, newest=False),
    "replaced-disks": replaced_disks,
    "restores": restores,
    "large-revival": large_revival,
}

if __name__ == "__main__":
    if len(sys.argv) != 2 or sys.argv[1] not in EVENTS:
        sys.exit("name one of: " + " ".join(EVENTS))
    main(lambda cluster: EVENTS[sys.argv[1]](Site(cluster)))
