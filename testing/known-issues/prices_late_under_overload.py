"""A price should soon reach a screen, even at a gateway that is sent more bids than it can read."""

import itertools
import time

from kit import Site, main, need, rfc3339, within
from streams import Crowd, comes, frame, signed_in


def check(site: Site) -> str | None:
    site.start("g2")
    site.sale()
    for lot in 1, 2:
        site.lot(lot, ends_at=rfc3339(time.time() + 3600))
    tokens, prices = [site.token("bob"), site.token("cat")], itertools.count(1000)
    screen = signed_in(site, "ann")
    screen.sendall(frame(type="watch", sale="s", lot="1"))
    crowd = Crowd(site, lot=2)

    def late() -> bool:
        price = next(prices)
        bid, token = {"amount": price, "kind": "exact"}, tokens[price % 2]
        site.do("POST", "/v1/sales/s/lots/1/bids", bid, token=token, key=str(price), via="g2")
        return not comes(screen, f'"price":{price}', 2)

    need(not late(), "a price was late with no crowd")
    with crowd.retrying():
        shown = within(15, late)
    return "a price had not reached a screen 2 s after its receipt" if shown else None


main(check, ledgers=1)
