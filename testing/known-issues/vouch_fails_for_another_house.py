"""A vouch that releases one house should succeed, though another held house's receiver is down."""

from kit import Site, eventually, main, need
from own_receiver import OwnReceiver

OPTIONS = ("--house-networks", "loopback")


def check(site: Site) -> str | None:
    def export(house: str) -> str:
        return f"--house-bookings={house}={books[house].export(site.dir / house)}"

    def vouch() -> int:
        cluster = ("--ledger", site.seeds, "--secrets", str(site.secrets))
        bookings = ("--bookings", str(site.dir / "books"), export("north"), export("south"))
        return site.run("vouch", *bookings, *cluster, check=False).returncode

    site.kill("l1")
    site.start("l1", more=OPTIONS)
    books = {"north": OwnReceiver(), "south": OwnReceiver()}
    for house, receiver in books.items():
        staff = ("staff", "--role", "admin", "--house", house, "--secrets", str(site.secrets))
        site.admin = site.run("token", *staff).stdout.strip()
        site.do("PUT", "/v1/house", {"accounts": {"url": receiver.url}})
        site.do("PUT", f"/v1/sales/{house}", {"title": house, "currency": "GBP", "kind": "live"})
        lot = f"/v1/sales/{house}/lots/1"
        site.do("PUT", lot, {"title": "A vase", "opening": 1})
        site.do("POST", f"{lot}/withdraw", {"reason": "to have it booked"})
        settled = eventually(lambda: site.do("GET", f"{lot}/settlement")["status"] == "settled")
        need(settled, "the house's receiver is not in use")
    site.operate("backup", site.dir / "backup")
    site.lose("l1")
    site.kill("g1")
    into = ("--name", "l1", "--data", str(site.dir / "l1"), "--take-over")
    bookings = ("--bookings", str(site.dir / "books"), export("north"), export("south"))
    site.run("restore", site.dir / "backup", *into, *bookings)
    books["north"].stop()
    site.start("l1", more=OPTIONS)
    site.start("g1")
    exits: list[int] = []

    def released() -> bool:
        exits.append(vouch())
        return site.call("GET", "/v1/sales/south").status == 200

    need(eventually(released), "south was not released")
    return "the vouch released south, and failed" if exits[-1] else None


main(check, ledgers=1)
