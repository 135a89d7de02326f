"""A vouch must close each booked lot as it was booked.

The owner loses its followers just as the clerk confirms a hammer to ann, and dies. The other two go
on, and the lot is sold to bob and booked. Those two are then lost, and the operator vouches.
"""

import signal

from kit import Site, main, need


def check(site: Site) -> str | None:
    site.sale(kind="live")
    site.lot(1)
    site.token("bob")
    site.hammer(1, "ann", 500)
    confirm = {"action": "confirm", "version": site.state(1)["version"]}
    owner = site.do("GET", "/v1/sales/s/owner")["node"]
    others = [name for name in site.ledgers if name != owner]
    site.send(signal.SIGSTOP, *others)
    site.call("POST", "/v1/sales/s/lots/1/rostrum", confirm, key="confirm")
    site.kill(owner, *others)
    site.start(*others)
    need(site.state(1)["status"] == "hammered", "the confirmation was committed")
    site.hammer(1, "bob", 900, after="reopen")
    site.rostrum(1, "confirm")
    need(site.settles(1), "the sale to bob did not settle")
    site.lose(*others)
    site.vouch(*others)
    site.wait_healthy()
    settled, now = site.settles(1), site.settlement(1)
    if settled and now["buyer"] == "bob":
        return None
    return f"the books have {site.booked()}, and the cluster {now['buyer']} at {now['hammer']}"


main(check)
