"""A confirmed bid, decline, bar or erasure should outlast a restore from an earlier backup."""

from kit import Site, eventually, main, need


def check(site: Site) -> str | None:
    def bidders() -> dict[str, dict[str, str]]:
        return {each["bidder"]: each for each in site.do("GET", "/v1/sales/s/bidders")["bidders"]}

    def kept() -> list[bool]:
        return [
            site.state(1).get("price") == 500,
            bidders()["ben"]["status"] == "declined",
            site.decided("GET", "/v1/bidders/dan").status == 200,
            bidders()["cy"]["name"] is None,
        ]

    site.sale()
    site.lot(1, ends_at="2099-01-01T00:00:00Z")
    for bidder in "ben", "cy":
        site.do("PUT", f"/v1/sales/s/bidders/{bidder}", {"status": "approved", "name": "A name"})
    site.operate("backup", site.dir / "backup")
    site.bid(1, "ann", 500)
    site.do("PUT", "/v1/sales/s/bidders/ben", {"status": "declined"})
    site.do("PUT", "/v1/bidders/dan", {"status": "barred"})
    site.do("POST", "/v1/bidders/cy/erase")
    need(eventually(lambda: all(kept())), "a change had no effect")
    site.lose("l1")
    site.kill("g1", "books")
    site.restore_backup("--bookings", site.dir / "books")
    site.start("l1", "g1", "books")
    return None if any(kept()) else "a bid, a decline, a bar and an erasure are all undone"


main(check, ledgers=1)
