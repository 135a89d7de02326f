"""A lost cell's restore does not go smoothly.

    lost_cell_mishaps.py EVENT

killed: the cell has packed sales, and the command is killed twice.
watch, fence, after: the cell was only frozen, and wakes then with its gateway taking bids.
stall: as fence, and one replacement stands still for 4 s just then.
"""

import contextlib
import re
import signal
import subprocess
import sys
import threading
import time
from datetime import datetime
from typing import Any

import lost_cell
import past_sales
from drill import Cluster, expect, kit, main
from lost_cell import EAST, NEW, WEST, Persistent
from past_sales import compare, lasting

STEPS = {"watch": "Making sure", "fence": "Vouching for", "after": "They have owners"}
STEPS["stall"] = STEPS["fence"]


class Site(lost_cell.Site, past_sales.Site):
    said = ""

    def freeze_and_replace(self) -> None:
        self.send(signal.SIGSTOP, "g2", *EAST)
        self.advertised = {name: self.address(name) for name in [*WEST, *NEW]}
        for new, old in zip(NEW, EAST):
            self.start(new, known_as=old)
        kit.need(self.says("vouch --lost-cell east"), "the status does not give the command")

    def vouch_until(self, words: str) -> subprocess.Popen[str]:
        cluster = ("--ledger", self.seeds, "--secrets", str(self.secrets))
        command = subprocess.Popen(
            [str(self.gavel), "vouch", "--lost-cell", "east", *cluster],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        self.read(command, words)
        return command

    def read(self, command: subprocess.Popen[str], until: str = "") -> None:
        for line in command.stdout or []:
            print(" ", line, end="", flush=True)
            self.said += line
            if until and until in line:
                return
        command.wait()

    def check_receipts(self, sale: str, *bidders: Persistent) -> None:
        shard = self.do("GET", f"/v1/sales/{sale}/owner")["shard"]
        ends = re.findall(rf"Shard {shard} is archived up to (\S+)\.", self.said)
        end = datetime.fromisoformat(ends[-1]).timestamp() if ends else float("inf")
        for bidder in bidders:
            lost = [at + time.time() - time.monotonic() - end for at in bidder.lost()]
            what = f"{sale} lost {len(lost)} of {len(bidder.receipts)} receipts"
            expect(f"{what}, the last {max(lost, default=0):.1f} s after the printed time", True)
            expect("those before it", [it for it in lost if it < 0], [])


class Via:
    """The cluster as seen through one gateway, which may be changed."""

    def __init__(self, site: Site, gateway: str) -> None:
        self.site, self.gateway = site, gateway
        self.do, self.token = site.do, site.token

    def call(self, *words: Any) -> kit.Answer:
        return self.site.call(*words, via=self.gateway)


def killed(site: Site) -> None:
    for sale, lots in zip("abcd", (400, 20, 20, 20)):
        site.add_sale(sale, lots)
    packed = [sale for sale in site.sales if site.cell_of(sale) == "east"]
    bidders = {sale: Persistent(site, sale) for sale in (f"s{n}" for n in range(6))}
    east = [sale for sale in bidders if site.cell_of(sale) == "east"]
    kit.need(packed and east, "east lacks sales")
    retries, pages = site.retries(), site.pages()
    booked = [site.bookings(sale) for sale in site.sales]
    time.sleep(12)
    print("In east:", packed, east, flush=True)
    site.freeze_and_replace()
    site.kill("g2", *EAST)
    # The frozen receiver keeps the shards held until the last run has begun.
    site.send(signal.SIGSTOP, "books")
    for words, delay in (STEPS["watch"], 2), (STEPS["fence"], 0.5):
        command = site.vouch_until(words)
        time.sleep(delay)
        command.kill()
        command.wait()
    time.sleep(3)
    threading.Timer(4, site.send, [signal.SIGCONT, "books"]).start()
    expect("the last run's exit status", site.vouch_until("").wait(), 0)
    for sale in east:
        site.do("POST", f"/v1/sales/{sale}/resume", {}, key=f"resume-{sale}")
    site.wait_healthy()
    compare("pages", lasting(site.pages()), lasting(pages))
    compare("old keys", site.retries(), retries)
    site.sell_lot(east[0], 2)
    for bidder in bidders.values():
        bidder.stopping.set()
    for sale, bidder in bidders.items():
        site.check_receipts(sale, bidder)
    site.operate("resend")
    time.sleep(3)
    expect("a resend books nothing", [site.bookings(sale) for sale in site.sales] == booked)
    expect("an adjustment", site.adjust(packed[0], 77).status, 200)
    site.operate("restore", "--archive", site.dir / "archive", "--check")


def woken(site: Site, step: str) -> None:
    own: Any = Via(site, "g2")
    bidders = {sale: Persistent(own, sale) for sale in (f"s{n}" for n in range(6))}
    east = [sale for sale in bidders if site.cell_of(sale) == "east"]
    # These end every two seconds, before, during and after the restore.
    lots = [f"/v1/sales/{east[n % len(east)]}/lots/{n}" for n in range(2, 22)]
    for n, lot in enumerate(lots):
        ends_at = kit.rfc3339(time.time() + 5 + 2 * n)
        site.do("PUT", lot, {"title": "Jug", "opening": 1, "ends_at": ends_at})
        site.do("POST", f"{lot}/bids", {"amount": 5}, token=site.token("ann"), key=f"jug-{n}")
    time.sleep(6)
    site.freeze_and_replace()
    command = site.vouch_until(STEPS[step])
    time.sleep(6 if step == "watch" else 0)
    if step == "stall":
        site.send(signal.SIGSTOP, NEW[0])
        threading.Timer(4, site.send, [signal.SIGCONT, NEW[0]]).start()
    site.send(signal.SIGCONT, "g2", *EAST)
    woke = time.monotonic()
    for n, lot in enumerate(lots):
        site.call("POST", f"{lot}/bids", {"amount": 9}, site.token("bob"), f"bob-{n}", "g2")
    site.read(command)
    time.sleep(10)
    for sale in east:
        since = [round(at - woke, 1) for at, _ in bidders[sale].receipts if at > woke]
        print(f"Receipts of {sale} since the waking: {len(since)}, the last at {since[-1:]}")
    print("Exits:", command.returncode, {n: site.processes[n].poll() for n in EAST + NEW})
    print(site.operate("status", check=False), flush=True)
    stopped = [name for name in NEW if site.processes[name].poll() is not None]
    expect("replacements that stopped", stopped, [])
    if command.returncode or stopped:
        site.kill(*EAST)
        for name in stopped:
            site.start(name, known_as=EAST[NEW.index(name)])
        site.says("Healthy" if not command.returncode else "--bookings")
    if command.returncode:
        print(site.operate("vouch", "--lost-cell", "east", "--bookings", site.dir / "books"))
    for sale in east:
        print("Resumed:", site.decided("POST", f"/v1/sales/{sale}/resume", {}, key=sale).status)
    began = time.monotonic()
    back = kit.within(30, lambda: all(bidders[sale].first_since(began) for sale in east))
    expect("the old gateway takes bids again", back)
    for bidder in bidders.values():
        bidder.stopping.set()
    for bidder in bidders.values():
        bidder.join()
    own.gateway = "g1"
    for sale, bidder in bidders.items():
        site.check_receipts(sale, bidder)

    def settled() -> list[Any]:
        found = [(lot, site.call("GET", f"{lot}/settlement").body) for lot in lots]
        return [lot for lot, body in found if b'"settled"' in body]

    expect("every lot settles", kit.within(200, lambda: settled() == lots))
    booked = [it for sale in east for it in site.bookings(sale)]
    found = sorted((it["lot"], it["buyer"], it["hammer"]) for it in booked)
    told = [(lot.split("/")[-1], site.do("GET", f"{lot}/settlement")) for lot in settled()]
    print(f"{len(told)} of {len(lots)} settled:", found)
    wanted = sorted((lot, it["buyer"], it["hammer"]) for lot, it in told)
    expect("the books have each settled lot once, and no other", found == wanted)


def drill(cluster: Cluster) -> None:
    site = Site(cluster)
    site.retire_after(2000)
    with contextlib.ExitStack() as stack:
        blocks = [stack.enter_context(kit.free_ports()) for _ in range(2)]
        site.found_cells([base + n for base in blocks for n in (1, 2, 3, 7, 8, 9)], [*WEST, "l7"])
        if sys.argv[1] == "killed":
            killed(site)
        else:
            woken(site, sys.argv[1])


if __name__ == "__main__":
    if len(sys.argv) != 2 or sys.argv[1] not in ["killed", *STEPS]:
        sys.exit("name one of: killed " + " ".join(STEPS))
    main(drill)
