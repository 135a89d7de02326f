"""A rehearsal on a copy of 0.7.0's archive, with the real secrets and options, charges nobody.

The real cluster then goes on. Once it is lost, a restore with --call-houses settles each lot once.
"""

import json
import re
import shutil
import signal
import time

from drill import Cluster, expect, main, serve
from kit import Site, eventually, free_ports, need
from own_receiver import OwnReceiver


def sell_in_the_south(site: Cluster, lot: int, bidder: str) -> None:
    """That house uses the cluster's receiver."""
    south, path = site.staff("sue", "south"), f"/v1/sales/t/lots/{lot}"
    site.do("PUT", path, {"title": "A jug", "opening": 1}, token=south)
    site.do("PUT", f"/v1/sales/t/bidders/{bidder}", {"status": "approved"}, token=south)
    for action in "open", "bid", "hammer", "confirm":
        if action == "bid":
            bid = {"amount": 50, "kind": "exact", "bidder": bidder, "source": "telephone"}
            site.do("POST", f"{path}/bids", bid, token=south, key=f"{lot}-{bidder}")
        else:
            body = {"action": action, "version": site.do("GET", path)["version"]}
            site.do("POST", f"{path}/rostrum", body, token=south, key=f"{lot}{bidder}{action}")


def southern_buyers(site: Cluster) -> list[str]:
    found = site.do("GET", "/v1/settlements?sale=t", via="books", token=site.staff("sue", "south"))
    return [it["buyer"] for it in found["settlements"]]


def restore(site: Cluster, *words: str) -> None:
    site.start("l1")
    said = site.operate("restore", "--archive", site.dir / "archive", "--whole-archive", *words)
    with site.secrets.open("a") as secrets:
        print(*re.findall(r"cluster_id=\w+", said), file=secrets)
    site.start("g1")
    site.do("POST", "/v1/sales/s/resume", {}, key="resume")
    site.do("POST", "/v1/sales/t/resume", {}, key="resume", token=site.staff("sue", "south"))


def rehearse(real: Cluster, copy: Cluster) -> None:
    shutil.copytree(real.dir / "archive", copy.dir / "archive")
    shutil.copy(real.secrets, copy.secrets)
    copy.use_archive(copy.dir / "archive")
    copy.ports["books"], copy.admin = real.ports["books"], real.admin
    real.send(signal.SIGSTOP, "l1")  # As if it were out of reach.
    restore(copy)
    real.send(signal.SIGCONT, "l1")
    copy.sell(2, "practice", 777)
    sell_in_the_south(copy, 2, "practice")
    time.sleep(3)
    copy.kill("l1")
    copy.start("l1")
    copy.state(2)
    time.sleep(5)
    expect("the rehearsal says why", copy.says("may be a rehearsal", "another cluster"))


def drill(real: Cluster) -> None:
    real.use_archive(real.dir / "archive")
    real.use_release("OLD_GAVEL")
    real.found()
    books, events = OwnReceiver(), []
    hook = serve(lambda body: (200, events.append(json.loads(body))))
    real.do("PUT", "/v1/house", {"accounts": {"url": books.url}})
    real.do("PUT", "/v1/webhooks/crm", {"url": hook})
    real.sale(kind="live")
    terms = {"title": "South", "currency": "GBP", "kind": "live"}
    terms["increments"] = [{"from": 0, "step": 1}]
    real.do("PUT", "/v1/sales/t", terms, token=real.staff("sue", "south"))
    real.sell(1, "ann", 100)
    sell_in_the_south(real, 1, "sam")
    need(real.settles(1) and eventually(lambda: southern_buyers(real)), "nothing settled")
    real.lot(9)
    real.do(
        "PUT", "/v1/sales/t/lots/9", {"title": "9", "opening": 1}, token=real.staff("sue", "south")
    )
    time.sleep(1)

    with free_ports() as base:
        (real.dir / "copy").mkdir()
        (real.memory / "copy").mkdir()
        copy = Cluster(Site(real.dir / "copy", real.memory / "copy", base, 1))
        try:
            rehearse(real, copy)
        finally:
            copy.kill(*copy.processes)
    expect("the house's books after the rehearsal", books.buyers(), ["ann"])
    expect("its webhook heard of the rehearsal", "practice" in str(events), False)
    expect("the cluster's books after the rehearsal", southern_buyers(real), ["sam"])
    real.sell(2, "bob", 200)
    sell_in_the_south(real, 2, "sid")
    expect("the real cluster settles with the house", real.settles(2))
    expect("and with its own receiver", eventually(lambda: "sid" in southern_buyers(real)))

    books.stalled_sale = "s"
    real.sell(3, "cat", 300)
    need(books.stalling.wait(30), "the third charge was not sent")
    real.lose("l1")
    real.kill("g1", "books")
    books.released.set()
    real.use_release("")
    real.start("books")
    restore(real, "--call-houses")
    real.restart("books")
    real.kill("l1")
    real.start("l1")
    real.sell(4, "dan", 400)
    expect("a real restore settles", real.settles(3) and real.settles(4))
    expect("each lot once", books.buyers(), ["ann", "bob", "cat", "dan"])
    expect("and calls the webhook", eventually(lambda: "dan" in str(events)))


main(drill, ledgers=1)
