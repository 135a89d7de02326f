"""A copy of a keyed command must get the first answer."""

from kit import Site, main


def check(site: Site) -> str | None:
    site.sale()
    first, copy = (site.do("POST", "/v1/sales/s/links", {"bidder": "ann"}, key="k") for _ in "12")
    return None if first["link"] == copy["link"] else "the copy made a second one-use link"


main(check, ledgers=1)
