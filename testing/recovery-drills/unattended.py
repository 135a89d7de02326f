"""Everyday failures under steady bids, each on a fresh cluster with a sale in every shard.

    unattended.py EVENT

Bids must be decided within 10 s of a majority running, with no operator, and every receipt must
hold afterwards. In planned work no bid may fail, and no end may move. With no EVENT, it lists them.
"""

import json
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from typing import Any

from drill import Cluster, expect, kit, main

SOON_SECONDS = 10


class Bidder(threading.Thread):
    """Raises one sale's price, one bid at a time, and retries each under its key."""

    def __init__(self, cluster: Cluster, sale: str, outlasts_pauses: bool = False) -> None:
        super().__init__(daemon=True)
        self.outlasts_pauses = outlasts_pauses
        self.keys: dict[int, str] = {}
        self.cluster, self.lot = cluster, f"/v1/sales/{sale}/lots/1"
        terms = {"title": sale, "currency": "GBP", "registration": "open", "soft_close_ms": 0}
        cluster.do("PUT", f"/v1/sales/{sale}", {**terms, "increments": [{"from": 0, "step": 1}]})
        lot = {"title": "Vase", "opening": 1, "ends_at": kit.rfc3339(time.time() + 3600)}
        cluster.do("PUT", self.lot, lot)
        self.end = self.ends_at()
        self.tokens = [cluster.token(name) for name in ("ann", "bob")]
        self.receipts: list[tuple[float, bytes]] = []
        self.errors = 0
        self.stopping = threading.Event()
        self.start()

    def ends_at(self) -> Any:
        return self.cluster.do("GET", self.lot)["ends_at"]

    def bid(self, number: int) -> kit.Answer:
        body, token = {"amount": number + 1, "kind": "exact"}, self.tokens[number % 2]
        key = self.keys.get(number, f"bid-{number}")
        return self.cluster.call("POST", f"{self.lot}/bids", body, token, key)

    def run(self) -> None:
        while not self.stopping.wait(0.2):
            answer = self.bid(len(self.receipts))
            if answer.status == 201:
                self.receipts.append((time.monotonic(), answer.body))
            else:
                self.errors += 1
                if self.outlasts_pauses and answer.status == 409 and b"paused" in answer.body:
                    # That refusal is its key's answer for good.
                    self.keys[len(self.receipts)] = f"again-{self.errors}"

    def first_since(self, moment: float) -> float | None:
        return next((at - moment for at, _ in self.receipts if at > moment), None)

    def changed_receipts(self) -> int:
        self.stopping.set()
        self.join()
        return sum(self.bid(n).body != body for n, (_, body) in enumerate(self.receipts))


class Site(Cluster):
    """Ledgers l1 to l6 are in zones 1, 2, 0, 1, 2 and 0."""

    def start(self, *names: str, more: tuple[str, ...] = (), known_as: str = "") -> None:
        for name in names:
            zone = ("--zone", str(int(name[1]) % 3)) if name[0] == "l" else ()
            super().start(name, more=(*zone, *more), known_as=known_as)

    def status(self) -> Any:
        return json.loads(self.operate("status", "--json", check=False))

    def shut_down(self, name: str) -> None:
        """As systemd and Kubernetes do it."""
        self.run("leave", "--listen", self.address(name), "--secrets", self.secrets)
        self.kill(name, by=signal.SIGTERM)
        shutil.rmtree(self.memory / name)

    def copy_disk(self, name: str) -> None:
        self.send(signal.SIGSTOP, name)
        subprocess.run(["cp", "-a", self.dir / name, self.dir / "old"], check=True)
        self.send(signal.SIGCONT, name)

    def put_disk_back(self, name: str) -> None:
        shutil.rmtree(self.dir / name)
        (self.dir / "old").rename(self.dir / name)


def beside_the_dead(site: Site, dead: list[str], stop: Callable[[str], None], old: bool) -> None:
    if old:
        site.copy_disk("l2")
        time.sleep(2)
    site.lose(*dead)
    time.sleep(10)
    stop("l2")
    if old:
        site.put_disk_back("l2")
    time.sleep(6)
    site.start("l2")


def both_pause(site: Site) -> None:
    site.lose("l3")
    time.sleep(10)
    site.send(signal.SIGSTOP, "l1", "l2")
    time.sleep(11)
    site.send(signal.SIGCONT, "l1", "l2")


def power_cut(site: Site) -> None:
    """This one must wait, so it runs the command that the status gives, which pauses the sales."""
    site.reboot(*site.ledgers)
    site.start("l1", "l2")
    time.sleep(SOON_SECONDS)
    command = site.status()["vouch"]
    print(command, site.run(*command.split()[1:]).stdout, sep="\n")
    for n in range(len(site.ledgers)):
        site.do("POST", f"/v1/sales/s{n}/resume", {"reason": "checked"})


def roll(site: Site) -> None:
    for name in site.ledgers:
        site.shut_down(name)
        site.start(name)
        site.wait_healthy()


def drain(site: Site) -> None:
    site.join("l4")
    site.operate("drain", "l1")
    site.shut_down("l1")


def upgrade(site: Site) -> None:
    """The one gateway goes first, since bids could not pass it while it restarts."""
    site.restart(*site.ledgers)
    site.wait_format()
    roll(site)


EVENTS: dict[str, Callable[[Site], None]] = {
    "crash": lambda site: beside_the_dead(site, ["l3"], site.reboot, False),
    "crash-old": lambda site: beside_the_dead(site, ["l3"], site.reboot, True),
    "shutdown-no-archive": lambda site: beside_the_dead(site, ["l3"], site.shut_down, False),
    "shutdown-old-no-archive": lambda site: beside_the_dead(site, ["l3"], site.shut_down, True),
    "both-pause": both_pause,
    "zone-crash": lambda site: beside_the_dead(site, ["l3", "l6"], site.reboot, False),
    "zone-crash-old": lambda site: beside_the_dead(site, ["l3", "l6"], site.reboot, True),
    "power-cut": power_cut,
    "planned-reboots": roll,
    "planned-drain": drain,
    "planned-upgrade": upgrade,
}


def await_rebuild(site: Site, began: float) -> None:
    def is_rebuilt() -> bool:
        return all(not {"l3", "l6"} & set(shard["replicas"]) for shard in site.status()["shards"])

    expect("every shard is rebuilt", kit.within(300, is_rebuilt))
    print(f"rebuilt {time.monotonic() - began:.0f} s after the loss")


def drill(cluster: Cluster) -> None:
    event, site = sys.argv[1], Site(cluster)
    if not event.endswith("no-archive"):
        site.use_archive(site.dir / "archive")
    site.use_release("OLD_GAVEL" if event == "planned-upgrade" else "")
    site.found()
    if event == "planned-upgrade":
        site.use_release("")
        site.restart("books", "g1")
    if event.startswith("zone"):
        site.join("l4", "l5", "l6")
    bidders = [Bidder(site, f"s{n}", event == "power-cut") for n in range(len(site.ledgers))]
    time.sleep(3)

    began = time.monotonic()
    EVENTS[event](site)
    back = time.monotonic()
    kit.within(3 * SOON_SECONDS, lambda: all(each.first_since(back) for each in bidders))
    slowest = max(each.first_since(back) or float("inf") for each in bidders)
    expect(f"the last sale took a bid after {slowest:.1f} s", slowest < SOON_SECONDS)
    if event.startswith("zone"):
        await_rebuild(site, began)
    if event.startswith("planned"):
        expect("bids that failed", sum(each.errors for each in bidders), 0)
        expect("ends that moved", sum(each.ends_at() != each.end for each in bidders), 0)
    changed = sum(each.changed_receipts() for each in bidders)
    expect(f"changed receipts, of {sum(len(each.receipts) for each in bidders)}", changed, 0)


if __name__ == "__main__":
    if len(sys.argv) != 2 or sys.argv[1] not in EVENTS:
        sys.exit("name one of: " + " ".join(EVENTS))
    main(drill)
