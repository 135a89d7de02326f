"""While a restore from 0.7.0's backup holds one house, no house can take its lost sale's id.

The restore also ends every token and link, and keys still get the answers that they got.
"""

from drill import Cluster, expect, main, outcome
from kit import eventually, need
from own_receiver import OwnReceiver

KEYED = {
    "bar": ("PUT", "/v1/bidders/ivy", {"status": "barred"}),
    "revocation": ("POST", "/v1/revocations", {"bidder": "jo"}),
    "lot": ("PUT", "/v1/sales/s/lots/2", {"title": "A jug", "opening": 1}),
}


def drill(site: Cluster) -> None:
    site.use_release("OLD_GAVEL")
    site.found()
    books = OwnReceiver()
    site.do("PUT", "/v1/house", {"accounts": {"url": books.url}})
    site.sale(kind="live")
    site.sell(1, "ann", 100)
    need(site.settles(1), "the house's receiver is not in use")
    answers = {key: site.decided(*call, key=key) for key, call in KEYED.items()}
    receipt, thief = site.bid(1, "ann", 100), site.staff("thief")
    link = site.do("POST", "/v1/sales/s/links", {"bidder": "lee"})["link"]
    site.operate("backup", site.dir / "backup")
    first_export = books.export(site.dir / "export")
    site.do("POST", "/v1/revocations", {"staff": "thief"})
    site.do("PUT", "/v1/sales/lost", {"title": "North's", "currency": "GBP", "kind": "live"})
    site.do("PUT", "/v1/sales/lost/lots/1", {"title": "A vase", "opening": 1})
    site.do("POST", "/v1/sales/lost/lots/1/withdraw", {"reason": "to have it booked"})
    need(eventually(lambda: b'"lost"' in b"".join(books.bodies.values())), "it was not booked")
    site.lose("l1")
    site.kill("g1", "books")

    site.use_release("")
    own = ("--bookings", str(site.dir / "books"))
    site.restore_backup(*own, f"--house-bookings=north={first_export}")
    site.start("l1", "g1", "books")
    for path, via in ("/v1/me", "g1"), ("/v1/settlements?sale=s", "books"):
        found = outcome(site.decided("GET", path, token=thief, via=via))
        expect(f"the thief's token at {via}", found, "token_revoked")
    south, terms = site.staff("sue", "south"), {"title": "South's", "currency": "GBP"}
    for _ in "before a kill", "after it":
        seen = set()

        def told() -> bool:
            seen.add(outcome(site.call("PUT", "/v1/sales/lost", terms, token=south)))
            return bool(seen & {"recovering", 201})

        eventually(told)
        expect("South is told to wait", seen - {"no_quorum", "keys_unavailable"}, {"recovering"})
        site.kill("l1")
        site.start("l1")
    need(site.says("xport"), "the status asks for no second export")
    site.vouch(*own, f"--house-bookings=north={books.export(site.dir / 'export')}")
    expect("then its own id", site.decided("PUT", "/v1/sales/t", terms, token=south).status, 201)
    taken = site.decided("PUT", "/v1/sales/lost", terms, token=south)
    expect(f"but not North's, with {taken}", taken.status >= 400)
    sign_in = site.decided("POST", "/v1/sales/s/sign-ins", {"link": link, "device": "d" * 24})
    expect(f"the old link, with {sign_in}", sign_in.status >= 400)
    expect("a bid's key", site.bid(1, "ann", 100), receipt)
    for key, call in KEYED.items():
        expect(f"the {key}'s key", site.decided(*call, key=key), answers[key])


main(drill, ledgers=1)
