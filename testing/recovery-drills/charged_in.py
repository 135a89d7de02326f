"""A house moves its books under 0.5.0 with a charge pending. After three upgrades, no adjustment or
resend charges that lot in both systems. A re-offer's void is also booked after the old lot, and
keys that 0.5.0 answered for ids with spaces get their answers again."""

import json
import time

from drill import FORMAT, Cluster, expect, main, outcome
from kit import eventually, need
from own_receiver import OwnReceiver

SPACED = {
    "bar": ("PUT", "/v1/bidders/ivy%20", {"status": "barred"}),
    "erasure": ("POST", "/v1/bidders/kim%20/erase", {}),
    "revocation": ("POST", "/v1/revocations", {"bidder": "jo "}),
}


def lots(books: OwnReceiver) -> list[str]:
    return [it["lot"] for it in map(json.loads, list(books.bodies.values())) if it["sale"] == "s"]


def drill(site: Cluster) -> None:
    site.use_release("GAVEL_050")
    site.found()
    answers = {key: site.decided(*call, key=key) for key, call in SPACED.items()}
    first, second = OwnReceiver(), OwnReceiver()
    site.do("PUT", "/v1/house", {"accounts": {"url": first.url}})
    site.sale(kind="live")
    site.sell(1, "ann", 100)
    need(site.settles(1), "the first lot did not settle")
    book, first.book = first.book, lambda *_: 503
    site.sell(2, "bob", 200)
    site.do("PUT", "/v1/house", {"accounts": {"url": second.url}})
    need(site.settles(2) and lots(second) == ["2"], "the charge did not follow the move")
    first.book = book
    for release, number in ("GAVEL_060", 5), ("OLD_GAVEL", 6), ("", FORMAT):
        site.use_release(release)
        site.restart("books", "l1", "g1")
        site.wait_format(number)

    for key, call in SPACED.items():
        expect(f"the {key}'s retry", site.decided(*call, key=key), answers[key])
        expect("under a new key", outcome(site.decided(*call, key=key + "2")), "invalid")

    def adjust(lot: int, hammer: int, **more: str) -> str | int:
        path, key = f"/v1/sales/s/lots/{lot}/adjustments", str(time.time_ns())
        return outcome(site.decided("POST", path, {"hammer": hammer, **more}, key=key))

    expect("an adjustment that does not say where", adjust(2, 150), "accounts_unknown")
    resend = ("resend", "--house", "north", "--since", "2020-01-01T00:00:00Z")
    expect("a resend leaves both out", "lots 1, 2" in site.operate(*resend))
    expect("one that says", adjust(2, 150, charged_in=second.url), 200)
    site.kill("l1")
    site.start("l1")
    expect("the answer outlasts a kill", adjust(2, 140), 200)
    expect("and cannot be changed", adjust(2, 130, charged_in=first.url), "lot_conflict")
    need(eventually(lambda: len(lots(first) + lots(second)) >= 4), "the adjustments are not booked")
    first.bodies.clear()
    site.operate(*resend, "--include-doubtful")
    eventually(lambda: lots(first))
    time.sleep(2)
    expect("the two systems' lots", (lots(first), lots(second)), (["1"], ["2", "2", "2"]))

    book = second.book
    second.book = lambda body, fence: 503 if b'"lot":"3"' in body else book(body, fence)
    site.lot(3)
    site.rostrum(3, "open")
    site.bid(3, "ann", 10)
    lot = "3"
    for key in "ab":
        again = {"carry_bids": True, "reason": "a slip"}
        lot = site.do("POST", f"/v1/sales/s/lots/{lot}/reoffer", again, key=key)["lot"]
    time.sleep(4)
    expect("a re-offer's void waits for the old lot's", lots(second)[3:], [])
    second.book = book
    expect("both are then booked", eventually(lambda: len(lots(second)) == 5))
    expect("the old lot first", lots(second)[3], "3")


main(drill, ledgers=1)
