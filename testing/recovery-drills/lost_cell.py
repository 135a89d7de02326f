"""A cell is lost under steady bids, and restored while the other goes on.

    lost_cell.py [two]

East, where the directory was founded, freezes with its gateway. Its replacements have other
addresses, and it wakes once they have taken over. One more ledger is in a third cell.
With `two` there is none, so the directory is lost too, and the replacements take the old addresses.
"""

import contextlib
import json
import re
import signal
import sys
import time
from datetime import datetime

from drill import Cluster, expect, kit, main
from unattended import Bidder

EAST, WEST, NEW = ["l1", "l2", "l3"], ["l4", "l5", "l6"], ["l11", "l12", "l13"]
CELLS = {**dict.fromkeys([*EAST, *NEW, "g2"], "east"), **dict.fromkeys([*WEST, "g1"], "west")}


class Site(Cluster):
    def start(self, *names: str, more: tuple[str, ...] = (), known_as: str = "") -> None:
        for name in names:
            cell = () if name == "books" else ("--cell", CELLS.get(name, "third"))
            super().start(name, more=(*cell, *more), known_as=known_as)

    def found_cells(self, spare: list[int], others: list[str]) -> None:
        self.ports |= dict(zip([*WEST, *NEW, "l7"], spare))
        self.use_archive(self.dir / "archive")
        self.found()
        self.advertised |= {name: self.address(name) for name in WEST}
        self.ledgers += others
        self.start(*others, "g2")

        def divided() -> bool:
            shards = json.loads(self.operate("status", "--json", check=False))["shards"]
            spread = "l7" not in others or len(set(shards[0]["replicas"]) & set(EAST)) == 1
            return spread and len([it for it in shards[1:] if it["cell"]]) == 6

        kit.need(
            kit.eventually(divided),
            f"the cells did not form: {self.operate('status', check=False)}",
        )
        self.wait_healthy()
        self.wait_ready("g2")

    def cell_of(self, sale: str) -> str:
        return str(self.do("GET", f"/v1/sales/{sale}/owner")["cell"])

    def sell_lot(self, sale: str, lot: int) -> None:
        path = f"/v1/sales/{sale}/lots/{lot}"
        self.do(
            "PUT", path, {"title": "Jug", "opening": 1, "ends_at": kit.rfc3339(time.time() + 3)}
        )
        self.do("POST", f"{path}/bids", {"amount": 5}, token=self.token("ann"), key=f"jug-{lot}")
        settled = kit.eventually(
            lambda: b'"settled"' in self.call("GET", f"{path}/settlement").body
        )
        kit.need(settled, f"lot {lot} of {sale} did not settle")


class Persistent(Bidder):
    """Goes on to its next bid after a refusal, which a retry would only get again."""

    def run(self) -> None:
        self.numbers: list[int] = []
        number = 0
        while not self.stopping.wait(0.2):
            answer = self.bid(number)
            if answer.status == 201:
                self.numbers.append(number)
                self.receipts.append((time.monotonic(), answer.body))
            number += answer.status not in (0, 429, 503)

    def lost(self) -> list[float]:
        """When the receipts came that are no longer repeated."""
        self.join()
        kept = zip(self.numbers, self.receipts)
        return [at for number, (at, body) in kept if self.bid(number).body != body]


def directory_goes_on(site: Site, lost_at: float) -> None:
    site.do("POST", "/v1/revocations", {"bidder": "eve"}, token=site.tokens["south"], key="eve")
    took = time.monotonic() - lost_at
    expect(f"a revocation is confirmed within 5 s ({took:.1f})", took < 5)
    # A sale that is placed in the lost cell, before that is known to be silent, waits for it.
    time.sleep(max(0, 2.5 - took))
    site.do("PUT", "/v1/sales/new", {"title": "New", "currency": "GBP"})
    took = time.monotonic() - lost_at
    expect(f"a sale is made within 5 s ({took:.1f})", took < 5)


def drill(cluster: Cluster) -> None:
    two = sys.argv[1:] == ["two"]
    site = Site(cluster)
    with contextlib.ExitStack() as stack:
        blocks = [stack.enter_context(kit.free_ports()) for _ in range(2)]
        # A ledger's monitor is three ports on.
        spare = [base + n for base in blocks for n in (1, 2, 3, 7, 8, 9)]
        site.found_cells(spare, WEST if two else [*WEST, "l7"])
        lose_and_restore(site, two)


def lose_and_restore(site: Site, two: bool) -> None:
    site.tokens["south"] = site.staff("sue", "south")
    bidders = {sale: Persistent(site, sale) for sale in (f"s{n}" for n in range(6))}
    east = [sale for sale in bidders if site.cell_of(sale) == "east"]
    west = [sale for sale in bidders if sale not in east]
    kit.need(east and west, "the sales are all in one cell")
    site.sell_lot(east[0], 2)
    time.sleep(2)

    if two:
        site.lose(*EAST)
    site.send(signal.SIGSTOP, "g2", *([] if two else EAST))
    lost_at, wall = time.monotonic(), time.time() - time.monotonic()
    if two:
        site.start(*EAST)
    else:
        directory_goes_on(site, lost_at)
        eve = site.call("POST", "/v1/revocations", {"bidder": "eve"}, key="eve")
        print("A revocation for a house with sales in the lost cell gets", eve.status)
        site.advertised = {name: site.address(name) for name in [*WEST, *NEW]}
        for new, old in zip(NEW, EAST):
            site.start(new, known_as=old)

    command = ("vouch", "--lost-cell", "east")
    kit.need(site.says(" ".join(command)), "the status does not give the command")
    began = time.monotonic()
    said = site.operate(*command)
    print(said, f"The command took {time.monotonic() - began:.1f} s.", sep="")
    for sale in east:
        site.do("POST", f"/v1/sales/{sale}/resume", {}, key=f"resume-{sale}")
    kit.eventually(lambda: all(bidders[sale].first_since(began) for sale in east))
    back = began - lost_at + max(bidders[sale].first_since(began) or 999 for sale in east)
    expect(f"its sales take bids within 60 s of the loss ({back:.1f})", back < 60)
    expect("it names the lost sales alone", sorted(re.findall(r"(s\d) \(north\)", said)), east)

    site.send(signal.SIGCONT, "g2", *([] if two else EAST))
    if not two:
        gone = kit.eventually(lambda: all(site.processes[n].poll() is not None for n in EAST))
        expect("the old ledgers stop", gone)
        site.do("POST", "/v1/revocations", {"bidder": "eve"}, key="eve")
    site.sell_lot(east[0], 3)
    booked = site.do("GET", f"/v1/settlements?sale={east[0]}", via="books")["settlements"]
    expect("each lot is booked once", sorted(it["lot"] for it in booked), ["2", "3"])

    for bidder in bidders.values():
        bidder.stopping.set()
    times = [[at for at, _ in bidders[sale].receipts if at > lost_at - 1] for sale in west]
    gap = max(later - at for each in times for at, later in zip(each, each[1:]))
    expect(f"the other cell has no gap over 1 s ({gap:.2f}, with 0.2 between bids)", gap < 1)
    expect("its changed receipts", sum(len(bidders[sale].lost()) for sale in west), 0)
    ends = dict(re.findall(r"Shard (\d+) is archived up to (\S+)\.", said))
    for sale in east:
        bidder, shard = bidders[sale], site.do("GET", f"/v1/sales/{sale}/owner")["shard"]
        end = datetime.fromisoformat(ends[str(shard)]).timestamp() - wall
        lost = bidder.lost()
        print(f"{sale} lost {len(lost)} of {len(bidder.receipts)} receipts")
        expect("all after the time that was printed", all(end <= at < began for at in lost))


if __name__ == "__main__":
    main(drill)
