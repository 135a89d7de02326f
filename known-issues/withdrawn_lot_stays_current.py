"""A live sale should not begin at a lot that was withdrawn before the start."""

from kit import Site, main, need


def check(site: Site) -> str | None:
    site.sale(kind="live")
    site.lot(1)
    site.lot(2)
    site.do("POST", "/v1/sales/s/lots/1/withdraw", {"reason": "damaged"}, key="withdraw")
    need(site.state(1)["status"] == "withdrawn", "the lot was not withdrawn")
    current = site.do("GET", "/v1/sales/s").get("current_lot")
    return "current_lot is the withdrawn lot" if current == "1" else None


main(check, ledgers=1)
