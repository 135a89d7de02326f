"""A gateway that was cut off during a revocation sends none of the token's bids when it is back."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from drill import Cluster, expect, main, outcome
from relay import Relay


def drill(site: Cluster) -> None:
    relay = Relay(site.ports["l1"])
    site.advertised["l1"] = relay.address
    site.found()
    site.sale(kind="live")
    site.lot(1)
    site.rostrum(1, "open")
    time.sleep(2)
    relay.whole = cut = threading.Event()  # The links that g1 has made are never cut.
    cut.set()
    site.start("g2")
    for whom in {"bidder": "ann"}, {"everyone": True}:
        site.tokens.clear()
        token = site.token("ann")
        site.do("GET", "/v1/sales/s/lots/1", token=token, via="g2")
        cut.clear()
        time.sleep(1)
        print("The revocation gets", site.call("POST", "/v1/revocations", whom, key=str(whom)))
        time.sleep(5)

        def bid(tenths: int) -> str | int:
            time.sleep(tenths / 10)
            path, body = "/v1/sales/s/lots/1/bids", {"amount": 9 + tenths, "kind": "exact"}
            return outcome(site.call("POST", path, body, token, f"{tenths}{whom}", via="g2"))

        threading.Timer(3, cut.set).start()
        with ThreadPoolExecutor(80) as pool:
            answers = list(pool.map(bid, range(80)))
        expect(f"the last of {set(answers)}", answers[-1], "token_revoked")
        site.sign_in()
        expect("the lot's bids", site.state(1)["bids"], 0)


main(drill, ledgers=1)
