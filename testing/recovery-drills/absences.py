"""The corners of a logged absence, under steady bids: where a shard must go on, and where it must
wait. Every receipt must hold afterwards, unless the event loses disks beyond the promise.

    absences.py EVENT

With no EVENT, it lists them.
"""

import signal
import sys
import time
from collections.abc import Callable

import unattended
from drill import Cluster, expect, kit, main

ABSENT_SECONDS = 8


class Site(unattended.Site):
    bidders: list[unattended.Bidder]

    def begin(self, archive: bool = True) -> None:
        if archive:
            self.use_archive(self.dir / "archive")
        self.found()
        self.bidders = [unattended.Bidder(self, f"s{n}") for n in range(3)]
        time.sleep(3)

    def goes_on(self, what: str) -> None:
        now = time.monotonic()
        served = kit.within(60, lambda: all(it.first_since(now + 0.5) for it in self.bidders))
        expect(f"{what}, bids go on ({time.monotonic() - now:.0f} s)", served)
        if not served:
            print(self.operate("status", check=False))

    def waits(self, what: str) -> None:
        now = time.monotonic()
        served = kit.within(20, lambda: any(it.first_since(now + 1) for it in self.bidders))
        expect(f"{what}, bids wait", not served)

    def silence(self, name: str) -> None:
        self.send(signal.SIGSTOP, name)
        time.sleep(ABSENT_SECONDS)

    def vouch_pauses(self) -> bool:
        print(self.operate("vouch", "--lost", "l3"))
        sales = [f"/v1/sales/s{n}" for n in range(3)]
        paused = [sale for sale in sales if self.do("GET", sale)["paused"]]
        for sale in paused:
            self.do("POST", f"{sale}/resume", {"reason": "checked"})
        return paused == sales


def empty_disk(site: Site) -> None:
    site.begin()
    site.lose("l3")
    time.sleep(ABSENT_SECONDS)
    site.lose("l2")
    site.start("l2")
    site.goes_on("beside an empty disk")


def released(site: Site) -> None:
    """A commits with C, and goes back to a disk on which C is absent."""
    site.begin()
    site.silence("l3")
    site.copy_disk("l2")
    site.reboot("l1")
    site.send(signal.SIGCONT, "l3")
    site.goes_on("in the hard case")
    time.sleep(2)
    site.send(signal.SIGSTOP, "l3")
    site.reboot("l2")
    site.put_disk_back("l2")
    site.start("l1", "l2")
    site.waits("without the only current disk")
    site.send(signal.SIGCONT, "l3")
    site.goes_on("with it")


def store_too(site: Site) -> None:
    site.begin()
    site.silence("l3")
    archive = site.dir / "archive"
    away = archive.rename(site.dir / "away")
    archive.touch()
    site.reboot("l1")
    site.send(signal.SIGCONT, "l3")
    site.waits("with no fellow and no store")
    archive.unlink()
    away.rename(archive)
    site.goes_on("with the store")


def five(site: Site) -> None:
    site.ledgers = [*site.ledgers, "l4", "l5"]
    site.ports |= {"l4": site.ports["books"] + 9, "l5": site.ports["books"] + 10}
    site.advertised = {name: site.address(name) for name in site.ledgers}
    site.replicas = 5
    site.begin()
    site.copy_disk("l2")
    for name in "l5", "l4":
        site.lose(name)
        time.sleep(ABSENT_SECONDS)
    site.reboot("l2")
    site.put_disk_back("l2")
    site.start("l2")
    site.goes_on("with two dead and an old disk")


def rebuild(site: Site) -> None:
    """The newcomer is paused, so the reboot falls in the middle of its rebuild."""
    site.options["l"] += ("--replace-after-ms", "15000")
    site.begin()
    site.join("l4")
    site.lose("l3")

    def is_moving() -> bool:
        return any(it["moving_to"] or "l3" not in it["replicas"] for it in site.status()["shards"])

    time.sleep(14)
    site.reboot("l2")
    site.start("l2")
    site.goes_on("after a reboot as the rebuild begins")
    kit.need(kit.eventually(is_moving), "no rebuild began")
    site.reboot("l1")
    site.start("l1")
    site.goes_on("after another within it")
    unattended.await_rebuild(site, time.monotonic())


def upgrade(site: Site) -> None:
    site.use_release("OLD_GAVEL")
    site.begin()
    site.reboot("l3")
    time.sleep(ABSENT_SECONDS)
    site.use_release("")
    site.restart("books", "g1")
    for name in "l1", "l2":
        site.kill(name, by=signal.SIGTERM)
        site.start(name)
        site.goes_on(f"with {name} upgraded")
    time.sleep(ABSENT_SECONDS)
    expect("absent", {it for shard in site.status()["shards"] for it in shard["absent"]}, {"l3"})
    site.start("l3")
    site.wait_format()
    site.wait_healthy()
    unattended.beside_the_dead(site, ["l3"], site.reboot, True)
    site.goes_on("in the new format, beside the dead")


def idle_leave(site: Site) -> None:
    site.begin(archive=False)
    site.silence("l3")
    site.run("leave", "--listen", site.address("l2"), "--secrets", site.secrets)
    site.goes_on("after the leave")
    site.reboot("l1")
    site.send(signal.SIGCONT, "l3")
    site.goes_on("in the hard case, since it has not stopped")


def staggered_cut(site: Site, old: bool) -> None:
    site.begin()
    if old:
        site.copy_disk("l2")
    site.reboot("l1")
    time.sleep(4)
    site.reboot("l2", "l3")
    if old:
        site.put_disk_back("l2")
    site.start("l1", "l2")
    site.waits("after the cut")
    for bidder in site.bidders:
        bidder.stopping.set()
        bidder.join()
        if old:
            del bidder.receipts[-5:]  # With two disks gone, the last second may be too.
    expect("the vouch pauses every sale", site.vouch_pauses())
    for bidder in site.bidders:
        body, token = {"amount": 9999}, site.token("cy")
        answer = site.decided("POST", f"{bidder.lot}/bids", body, token=token, key="new")
        expect("a bid after the resume", answer.status, 201)


EVENTS: dict[str, Callable[[Site], None]] = {
    "empty-disk": empty_disk,
    "released": released,
    "store-too": store_too,
    "five": five,
    "rebuild": rebuild,
    "upgrade": upgrade,
    "idle-leave": idle_leave,
    "staggered-cut": lambda site: staggered_cut(site, False),
    "staggered-cut-old": lambda site: staggered_cut(site, True),
}


def drill(cluster: Cluster) -> None:
    site = Site(cluster)
    EVENTS[sys.argv[1]](site)
    changed = sum(each.changed_receipts() for each in site.bidders)
    expect(f"changed receipts, of {sum(len(each.receipts) for each in site.bidders)}", changed, 0)


if len(sys.argv) != 2 or sys.argv[1] not in EVENTS:
    sys.exit("name one of: " + " ".join(EVENTS))
main(drill)
