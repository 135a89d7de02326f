"""A keyed command must get its first answer again, even if 0.2.0 gave that answer."""

import signal

from kit import GAVEL, Answer, Site, eventually, main, need


def check(site: Site) -> str | None:
    def decided(path: str, body: object, token: str) -> Answer:
        def attempt() -> Answer:
            return site.call("POST", f"/v1/sales/s/{path}", body, token, key=path)

        need(eventually(lambda: attempt().status not in (0, 503)), f"{path} was not decided")
        return attempt()

    def catalogue() -> Answer:
        return decided("catalogue", b"Lot,Title,Opening\n1,Vase,10\n", site.admin)

    def late_bid() -> Answer:
        return decided("lots/1/bids", {"amount": 1000}, site.token("ann"))

    site.use("0.2.0")
    site.found()
    site.sale(kind="live")
    first = {catalogue: catalogue()}
    site.do("POST", "/v1/sales/s/lots/1/withdraw", {})
    first[late_bid] = late_bid()
    site.gavel = GAVEL
    site.kill("g1", "l1", "books", by=signal.SIGTERM)
    site.start("books", "l1", "g1")
    site.wait_healthy()
    differing = [send.__name__ for send, answer in first.items() if send() != answer]
    return f"a retry got another answer: {differing}" if differing else None


main(check, ledgers=1, founded=False)
