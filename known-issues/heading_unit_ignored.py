"""A reserve whose heading says that it is in thousands should be refused."""

from kit import Site, main


def check(site: Site) -> str | None:
    site.sale()
    file = b"Lot,Title,Opening,Reserve ('000 GBP)\n1,A vase,10,80\n"
    answer = site.call("POST", "/v1/sales/s/catalogue?first_close=2099-07-01T18:00Z&gap=30s", file)
    return "80 thousand was saved as 80" if answer.status == 200 else None


main(check, ledgers=1)
