"""A revoked bidder's token should stay revoked when their house then revokes everyone.

Their provider sends no `iat`.
"""

from kit import Site, eventually, main, need
from provider import Provider


def check(site: Site) -> str | None:
    token = Provider(site).keys[0].token("ann", dated=False)

    def status() -> int:
        return site.decided("GET", "/v1/me", token=token).status

    need(status() == 200, "the token never worked")
    site.do("POST", "/v1/revocations", {"bidder": "ann"}, key="ann")
    need(status() == 401, "the bidder was not revoked")
    site.decided("POST", "/v1/revocations", {"everyone": True}, key="all")
    need(eventually(lambda: site.call("GET", "/v1/me").status == 401), "nobody else was revoked")
    return "the revoked token works again" if status() == 200 else None


main(check, ledgers=1)
