"""A bundled receiver with no --ledger should refuse a revoked token, though no ledger is up."""

from kit import Site, eventually, main, need


def check(site: Site) -> str | None:
    bob = ("bob", "--role", "admin", "--house", "north", "--secrets", str(site.secrets))
    token = site.run("token", *bob).stdout.strip()

    def status() -> int:
        return site.decided("GET", "/v1/settlements?sale=s", token=token, via="books").status

    site.sale()
    need(status() == 200, "the token never worked")
    site.do("POST", "/v1/revocations", {"staff": "bob"})
    need(eventually(lambda: status() == 401), "the receiver never heard of the revocation")
    site.kill("l1", "books")
    site.start("books")
    return "a revoked admin reads the books" if status() == 200 else None


main(check, ledgers=1)
