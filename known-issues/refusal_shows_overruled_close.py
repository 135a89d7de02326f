"""While the books may overrule a close, no bidder may be told of it."""

import json
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from kit import Site, main, need

OVERRULED_ASK = 501


def check(site: Site) -> str | None:
    site.sale(kind="live")
    site.lot(1)
    site.hammer(1, "ann", OVERRULED_ASK - 1)
    confirm = {"action": "confirm", "version": site.state(1)["version"]}
    owner = site.do("GET", "/v1/sales/s/owner")["node"]
    others = [name for name in site.ledgers if name != owner]
    site.send(signal.SIGSTOP, *others)
    time.sleep(0.05)  # A signal takes a moment to stop every thread.
    site.call("POST", "/v1/sales/s/lots/1/rostrum", confirm, key="confirm")
    site.kill(owner, *others)
    site.start(*others)
    need(site.state(1)["status"] == "hammered", "the confirmation was committed")
    site.hammer(1, "bob", 900, after="reopen")
    site.rostrum(1, "confirm")
    need(site.settles(1), "the sale to bob did not settle")
    site.lose(*others)

    told = False
    with ThreadPoolExecutor() as pool:
        vouch = pool.submit(site.vouch, *others)
        while not vouch.done():
            path, key = "/v1/sales/s/lots/1/bids", str(time.time_ns())
            answer = site.call("POST", path, {"amount": 950}, token=site.token("ann"), key=key)
            if answer.status == 409:
                refusal = json.loads(answer.body)
                told |= refusal["code"] == "closed" and refusal.get("ask") == OVERRULED_ASK
            time.sleep(0.02)
        vouch.result()
    return "a bid was refused as closed, with the overruled close's ask" if told else None


main(check)
