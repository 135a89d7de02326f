"""A token whose revocation was confirmed should not work again after a restore."""

from kit import Site, eventually, main, need


def check(site: Site) -> str | None:
    def status() -> int:
        return site.decided("GET", "/v1/me", token=site.token("ann")).status

    site.sale()
    need(status() == 200, "the token never worked")
    site.operate("backup", site.dir / "backup")
    site.do("POST", "/v1/revocations", {"bidder": "ann"})
    need(eventually(lambda: status() == 401), "the token was not revoked")
    site.lose("l1")
    site.kill("g1", "books")  # Whatever outlives the ledgers can give revocations back.
    site.restore_backup("--bookings", site.dir / "books")
    site.start("l1", "g1", "books")
    site.do("GET", "/v1/sales/s")
    return "a revoked token works again" if status() == 200 else None


main(check, ledgers=1)
