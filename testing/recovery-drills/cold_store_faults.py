"""Faults around the cold store and deleting. Every page is read first, and compared after.

    cold_store_faults.py EVENT

With no EVENT, it lists them. `kills` uses S3 under testing/archive-drills/with-s3, and `periods`
needs LIBFAKETIME to name Debian's libfaketimeMT.so.1.
"""

import base64
import contextlib
import json
import os
import random
import re
import shutil
import sys
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import lost_cell
import past_sales
from cold_store import compare_given, wait_cold
from drill import expect, kit, main, outcome, serve
from past_sales import NAME, TERMS, compare, lasting

TELEPHONE, EMAIL, BUYER = "020 7946 0000", "zeb@example.com", "Ada Byron"
DETAILS = NAME, TELEPHONE, EMAIL, BUYER


class Site(past_sales.Site):
    hours = 0

    @property
    def archive(self) -> Path:
        return self.dir / "archive"

    def found_cold(self, *sales: str) -> None:
        self.use_archive(self.archive)
        self.options["l"] += ("--cold-store",)
        self.found()
        for sale in sales:
            self.add_sale(sale, 100)

    def add_sale_with_aids(self, sale: str) -> None:
        """It has a call, an either/or group, and a lot that a platform's buyer wins."""
        path = f"/v1/sales/{sale}"
        mart = {"code": "mart", "title": "Mart", "first_paddle": 5000, "last_paddle": 5999}
        self.do("PUT", path, {**TERMS, "kind": "live", "book": "sealed", "platforms": [mart]})
        self.do("PUT", f"{path}/bidders/zeb", {"name": NAME, "email": EMAIL, "status": "approved"})
        for lot in (f"{path}/lots/{n}" for n in (1, 2, 3)):
            self.do("PUT", lot, {"title": "Vase", "opening": 1})
            self.keyed_call("POST", f"{lot}/calls", {"bidder": "zeb", "telephone": TELEPHONE})
        for lot in (f"{path}/lots/{n}" for n in (2, 3)):
            bid = {"bidder": "zeb", "amount": 90, "kind": "max", "source": "commission"}
            self.keyed_call("POST", f"{lot}/bids", {**bid, "either_or": "vases"})
        self.keyed_call(
            "POST", f"{path}/lots/3/bids", {"amount": 9, "kind": "max"}, self.token("ann")
        )
        key = self.do("POST", "/v1/tokens", {"platform": "mart", "sale": sale})["token"]
        for lot in (f"{path}/lots/{n}" for n in (1, 2, 3)):
            for action in "open", "hammer", "confirm":
                step = {"action": action, "version": self.do("GET", lot)["version"]}
                self.keyed_call("POST", f"{lot}/rostrum", step)
                if action == "open" and lot.endswith("1"):
                    self.keyed_call("POST", f"{lot}/bids", {"amount": 100, "paddle": 5017}, key)
        results = f"Lot,Buyer,Name,Hammer\n1,m882,{BUYER},1.00\n".encode()
        self.keyed_call("POST", f"{path}/platforms/mart/results", results)
        self.sales.append(sale)
        self.wait_settled()

    @contextlib.contextmanager
    def store_down(self) -> Iterator[None]:
        self.archive.rename(self.dir / "away")
        self.archive.touch()
        yield
        self.archive.unlink()
        (self.dir / "away").rename(self.archive)

    def shelved(self) -> dict[Path, bytes]:
        return {it: it.read_bytes() for it in self.archive.glob("*/past/*/*/*/*")}

    def restore_with(self, url: str | Path, *words: str | Path) -> None:
        self.kill("g1", "books")
        self.lose(*self.ledgers)
        self.secrets.write_text(re.sub(r"cluster_id=\w+\n", "", self.secrets.read_text()))
        self.start("books", *self.ledgers)
        said = self.operate("restore", "--archive", url, "--call-houses", *words)
        with self.secrets.open("a") as secrets:
            print(re.findall(r"cluster_id=\w+", said)[0], file=secrets)
        self.restart("books", "g1")

    def skip_days(self, days: int, *away: str) -> None:
        """Goes on to so many days after the drill began, in steps too short to count as jumps."""
        while self.hours < 24 * days:
            self.hours = min(self.hours + 46, 24 * days)
            self.restart_later(*away)
            time.sleep(2)

    def restart_later(self, *away: str) -> None:
        self.kill(*self.processes)
        os.environ.update(LD_PRELOAD=os.environ["LIBFAKETIME"], FAKETIME=f"+{self.hours}h")
        os.environ.update(FAKETIME_DONT_FAKE_MONOTONIC="1", FAKETIME_FORCE_MONOTONIC_FIX="0")
        self.start(*(it for it in self.processes if it not in away))
        self.sign_in()
        self.wait_ready("g1")

    def details_in_a_backup(self) -> list[str]:
        return [it for it in DETAILS if self.backup_has(it)]


def kills(site: Site) -> None:
    """Nodes, disks and a folder's store fail while packs are written, read back and dropped."""
    in_s3 = "S3_UNDER_TEST" in os.environ
    url = f"s3://gavel/{site.dir.name}" if in_s3 else str(site.archive)
    if in_s3:
        os.environ["AWS_ENDPOINT_URL"] = f"http://{os.environ['S3_UNDER_TEST']}"
    site.archive.mkdir()
    site.options["l"] += ("--archive", url, "--cold-store")
    site.found()
    site.add_sale("a", 300)
    site.add_sale_with_aids("b")
    retries, pages, feed = site.retries(), site.pages(), site.feed()
    site.begin_retiring()
    for turn in range(6):
        # Old keys revive the sales. They are packed 2 to 4 s later, and dropped two rounds on.
        compare("old keys", site.retries(), retries)
        time.sleep(2 + turn + random.random())
        name = site.ledgers[turn % 3]
        with contextlib.nullcontext() if in_s3 else site.store_down():
            if turn % 2:
                site.lose(name)
            else:
                site.kill(name)
            site.start(name)
            compare_given("pages meanwhile", site.pages(site.call), pages, "no_quorum")
        site.wait_healthy()
    time.sleep(10)
    expect(
        "packs were dropped",
        re.search('dropped="[1-9]', (site.dir / "l1.log").read_text()) is not None,
    )
    compare("pages", site.pages(), pages)
    expect("details in a backup", site.details_in_a_backup(), list(DETAILS))
    site.restore_with(url, "--whole-archive")
    site.wait_healthy()
    compare("after a restore", lasting(site.pages()), lasting(pages))
    expect("the feed is the same", site.feed() == feed)


def erasure(site: Site) -> None:
    """An erasure with the store down, and restores to before and after it."""
    site.found_cold("a", "b")
    pages = site.pages()
    site.begin_retiring()
    wait_cold(site)
    compare("cold pages", site.pages(), pages)
    wait_cold(site)
    before = kit.rfc3339(time.time())
    with site.store_down():
        expect("the erasure waits", site.call("POST", "/v1/bidders/zeb/erase", {}).status, 503)
    site.do("POST", "/v1/bidders/zeb/erase", {})
    erased = site.pages()
    expect("pages that name him", [it for it in erased if NAME.encode() in erased[it].body], [])
    wait_cold(site)
    with site.store_down():
        compare_given("from memory", site.pages(site.call), erased)
    expect("a backup has the name", site.backup_has(NAME), False)
    after = kit.rfc3339(time.time())
    for moment, wanted in (before, pages), (after, erased):
        site.restore_with(site.archive, "--until", moment, "--bookings", site.dir / "books")
        site.wait_healthy()
        compare(f"until {moment}", lasting(site.pages()), lasting(wanted))


def bids_before_packs(site: Site) -> None:
    """A restored cluster takes bids while it has no pack. Then a vouch with every booking."""
    site.found_cold(*"abcdef")
    pages, booked = site.pages(), site.bookings("a")
    site.sale()
    site.lot(1, ends_at="2099-01-01T00:00:00Z")
    site.begin_retiring()
    wait_cold(site)
    site.renew()
    (past,) = site.archive.glob("*/past")
    past.rename(site.dir / "hidden")
    site.restore_with(site.archive, "--whole-archive")
    site.do("POST", "/v1/sales/s/resume", {}, key="resume")
    site.bid(1, "ann", 5)
    expect("every ledger is ready", all(map(site.is_ready, site.ledgers)), False)
    (site.dir / "hidden").rename(past)
    site.wait_healthy()
    shutil.rmtree(past)
    site.lose("l2", "l3")
    site.start("l2", "l3")
    site.vouch("--lost", "l2,l3", "--bookings", site.dir / "books")
    site.restart("g1")
    site.wait_healthy()
    compare("pages", lasting(site.pages()), lasting(pages))
    expect("the books are the same", site.bookings("a") == booked)


def rehearsal(site: Site) -> None:
    """A backup is restored beside the cluster, with its very --archive, and changes the sales."""
    site.found_cold("a", "b")
    pages = site.pages()
    site.begin_retiring()
    wait_cold(site)
    shelved = site.shelved()
    with kit.free_ports() as base:
        for folder in site.dir, site.memory:
            (folder / "copy").mkdir()
        copy = Site(kit.Site(site.dir / "copy", site.memory / "copy", base, 1))
        shutil.copy(site.secrets, copy.secrets)
        site.operate("backup", copy.dir / "backup")
        copy.options, copy.sales = site.options, site.sales
        try:
            into = ("--name", "l1", "--data", copy.dir / "l1", "--secrets", copy.secrets)
            books = ("--bookings", site.dir / "books", "--incomplete-bookings")
            copy.run("restore", copy.dir / "backup", *into, *books)
            copy.sign_in()
            copy.start("books", "l1", "g1")
            copy.do("GET", "/v1/sales/a")
            time.sleep(10)
            print(
                copy.call("POST", "/v1/bidders/zeb/erase", {}), copy.operate("status", check=False)
            )
            time.sleep(10)
        finally:
            copy.kill(*copy.processes)
    expect("the cluster's objects are as they were", site.shelved().items() >= shelved.items())
    site.wait_healthy()
    compare("pages", site.pages(), pages)


def upgrade_and_secret(site: Site) -> None:
    """A roll from 0.7.0 gives two ledgers the option. The secret changes while one is down."""
    site.use_archive(site.archive)
    site.use_release("OLD_GAVEL")
    site.found()
    for sale in "ab":
        site.add_sale(sale, 100)
    site.use_release("")
    site.retire_after(2000)
    site.restart("books", "g1", "l1")
    site.options["l"] += ("--cold-store",)
    site.restart("l2", "l3")
    site.wait_format()
    pages = site.pages()
    wait_cold(site)
    site.restart("l1")
    wait_cold(site)
    first = list(site.archive.glob("*/past/*"))
    site.kill("l3")
    text = site.secrets.read_text()
    old, new = re.findall(r"(?m)^archive=(.*)$", text)[0], base64.b64encode(os.urandom(32)).decode()
    for entry in f"{old},{new}", f"{new},{old}", new:
        site.secrets.write_text(text.replace(old, entry))
        for name in "l1", "l2":
            site.kill(name)
            site.start(name)
            kit.need(kit.eventually(lambda: site.is_ready(name)), f"{name} is not ready")
        if entry.startswith(f"{new},"):
            site.operate("archive", "--renew")
            time.sleep(5)
    for folder in first:
        shutil.rmtree(folder)
    site.start("l3")
    site.wait_healthy()
    compare("pages", site.pages(), pages)
    site.operate("restore", "--archive", site.archive, "--check")


def cell(cluster: Site) -> None:
    """A cell is lost with every replica of some cold sales."""

    class Cells(lost_cell.Site, Site):
        pass

    site = Cells(cluster)
    site.options["l"] += ("--cold-store",)
    site.retire_after(2000)
    with kit.free_ports() as one, kit.free_ports() as two:
        spare = [base + n for base in (one, two) for n in (1, 2, 3, 7, 8, 9)]
        site.found_cells(spare, lost_cell.WEST)
        for sale in "abcdef":
            site.add_sale(sale, 5)
        kit.need("east" in map(site.cell_of, site.sales), "no sale is in the east")
        pages = site.pages()
        wait_cold(site)
        site.kill("g2")
        site.lose(*lost_cell.EAST)
        site.start(*lost_cell.EAST)
        kit.need(site.says("vouch --lost-cell east"), "the status does not give the command")
        site.operate("vouch", "--lost-cell", "east")
        site.wait_healthy()
        compare("pages", lasting(site.pages()), lasting(pages))


def periods(site: Site) -> None:
    """Details and then sales expire, except one that is unsettled. A webhook is behind it all."""
    os.environ["GAVEL_RETIRE_AFTER_MS"] = "2000"
    site.found_cold("a")
    heard: list[Any] = []
    listening = threading.Event()

    def hear(body: bytes) -> tuple[int, Any]:
        if not listening.is_set():
            return 503, {}
        heard.append(json.loads(body))
        return 200, {}

    site.do("PUT", "/v1/webhooks/crm", {"url": serve(hear)})
    site.add_sale_with_aids("b")
    site.do("PUT", "/v1/house/retention", {"sales_days": 20, "bidder_details_days": 2})
    site.sale(kind="live")
    site.kill("books")
    site.sell(1, "ann", 100)
    wait_cold(site)
    expect("details at first", site.details_in_a_backup(), list(DETAILS))
    named = set(site.shelved())

    site.skip_days(3, "books")
    kit.within(30, lambda: NAME.encode() not in site.decided("GET", "/v1/sales/b/bidders").body)
    wait_cold(site)
    expect("details after 3 days", site.details_in_a_backup(), [])
    said = b"".join(it.body for it in (site.pages() | site.retries()).values()).decode()
    expect("in pages and old keys' answers", [it for it in DETAILS if it in said], [])
    wait_cold(site)

    site.skip_days(21, "books")
    for sale in site.sales:
        gone = kit.within(30, lambda: site.call("GET", f"/v1/sales/{sale}").status == 410)
        expect(f"{sale} is deleted after 21 days", gone)
    expect("pages that are given", [it for it in site.pages().items() if it[1].status < 400], [])
    time.sleep(5)
    expect("the unsettled sale", outcome(site.decided("GET", "/v1/sales/s")), 200)
    expect("objects from before the erasure", named & set(site.shelved()), set())
    site.start("books")
    expect("it is deleted", kit.eventually(lambda: site.call("GET", "/v1/sales/s").status == 410))
    expect("and was booked first", site.booked(), [("ann", 100)])
    listening.set()
    site.restart(*site.ledgers)
    kit.eventually(lambda: sum(it["type"] == "sale_deleted" for it in heard) >= 3)
    expect("the webhook hears", {it["type"] for it in heard}, {"events_deleted", "sale_deleted"})


EVENTS: dict[str, Callable[[Site], None]] = {
    "kills": kills,
    "erasure": erasure,
    "bids-before-packs": bids_before_packs,
    "rehearsal": rehearsal,
    "upgrade-and-secret": upgrade_and_secret,
    "cell": cell,
    "periods": periods,
}

if __name__ == "__main__":
    if len(sys.argv) != 2 or sys.argv[1] not in EVENTS:
        sys.exit("name one of: " + " ".join(EVENTS))
    main(lambda cluster: EVENTS[sys.argv[1]](Site(cluster)))
