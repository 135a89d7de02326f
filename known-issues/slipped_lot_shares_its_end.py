"""A lot that a second import puts between two others should get an end of its own."""

from kit import Site, main


def catalogue(*lots: int) -> bytes:
    return ("Lot,Title,Opening\n" + "".join(f"{lot},A vase,10\n" for lot in lots)).encode()


def check(site: Site) -> str | None:
    site.sale()
    path = "/v1/sales/s/catalogue"
    site.do("POST", f"{path}?first_close=2099-07-01T18:00Z&gap=30s", catalogue(1, 3))
    site.do("POST", path, catalogue(1, 2, 3))
    ends = [site.state(lot)["ends_at"] for lot in (1, 2, 3)]
    return None if len(set(ends)) == 3 else f"the three lots end at {ends}"


main(check, ledgers=1)
