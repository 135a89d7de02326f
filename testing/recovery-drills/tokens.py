"""Providers' staff, the cap on revocations and the revocation of everyone, in and after a roll
from 0.6.0 through 0.7.0, with a thief who keeps issuing tokens and a gateway that is frozen or restarted."""

import json
import os
import re
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from drill import Cluster, expect, main, outcome, serve
from kit import need
from provider import ISSUER, Key, encoded, openssl

EVERYONE = ("POST", "/v1/revocations", {"everyone": True})
EVERYONE_AND_THE_LIST = ("POST", "/v1/revocations", {"everyone": True, "forget_bidders": True})


def signed(key: Key, name: str, role: str = "bidder") -> str:
    now = int(time.time())
    claims = {"iss": ISSUER, "aud": "gavel", "sub": name, "exp": now + 3600, "gavel_role": role}
    parts = [{"alg": "RS256", "kid": key.name}, claims | {"iat": now}]
    text = ".".join(encoded(json.dumps(part).encode()) for part in parts)
    return f"{text}.{encoded(openssl('dgst', '-sha256', '-sign', key.file, given=text.encode()))}"


def read(site: Cluster, token: str, via: str = "g1") -> str | int:
    path = "/v1/settlements?sale=s" if via == "books" else "/v1/me"
    return outcome(site.decided("GET", path, token=token, via=via))


def session(site: Cluster, token: str) -> str:
    return site.do("POST", "/v1/sessions", {"sale": "s"}, token=token)["token"]


def roll(site: Cluster, key: Key) -> None:
    keys = serve(lambda _: (200, {"keys": [key.public]}))

    def trust(setting: str) -> None:
        option = ("--identity-provider", f"north,{ISSUER},gavel,{keys}{setting}")
        site.options["g"], site.options["b"] = option, (*option, "--ledger", site.seeds)

    trust("")
    site.use_release("GAVEL_060")
    site.found()
    site.sale(kind="live")
    site.lot(1)
    site.rostrum(1, "open")
    admin = signed(key, "eve", "admin")
    old_session = session(site, admin)
    site.use_release("OLD_GAVEL")
    site.restart("books", "l1")
    site.start("g2")
    for via in "g2", "books":
        expect(f"a provider's admin at {via}", read(site, admin, via), "unauthorized")
    expect("its bidder", read(site, signed(key, "bea"), "g2"), 200)
    print("An admin's session from 0.6.0 gets", read(site, old_session, "g2"))
    expect("everyone, in mid-roll", outcome(site.call(*EVERYONE, via="g2")), "upgrading")
    expect("which ends nothing", read(site, site.admin, "g2"), 200)
    site.restart("l2", "l3")
    trust(",staff=yes")
    site.restart("g1")
    site.wait_format(6)
    expect("a trusted provider's admin", read(site, admin), 200)
    expect(
        "its session where it is not trusted",
        read(site, session(site, admin), "g2"),
        "unauthorized",
    )
    site.use_release("")
    site.restart("books", *site.ledgers, "g1", "g2")
    site.wait_format()
    expect("and at a receiver that trusts it", read(site, session(site, admin), "books"), 200)
    site.tokens["old session"] = old_session


def fill(site: Cluster, thief: str) -> None:
    def revoke(number: int) -> str | int:
        body = {"bidder": f"b{number}"}
        return outcome(site.decided("POST", "/v1/revocations", body, token=thief, key=f"r{number}"))

    with ThreadPoolExecutor(128) as pool:
        answers = list(pool.map(revoke, range(10_300)))
    expect(f"the cap let {answers.count(200)} pass", 9_990 < answers.count(200) < 10_130)
    site.kill("l1")
    site.start("l1")
    expect("one more, after a kill", revoke(-1), "too_many_revocations")
    expect("a retry", revoke(0), 200)


def remembered(site: Cluster) -> list[int]:
    """How many people's revocations are in the heaps of a gateway and the receiver."""
    jcmd, counts = os.environ["JAVA_HOME"] + "/bin/jcmd", []
    for name in "g1", "books":
        words = [jcmd, str(site.processes[name].pid), "GC.class_histogram"]
        classes = subprocess.check_output(words, text=True)
        counts.append(int(re.findall(r"(\d+) +\d+ +gavel.gateway.auth.Revoked\n", classes)[0]))
    return counts


def drill(site: Cluster) -> None:
    key = Key(site, "first")
    roll(site, key)
    thief, south = site.staff("thief"), site.staff("sue", "south")
    fill(site, thief)
    need(min(remembered(site)) > 9_990, "the heaps lack the revocations")
    held = [thief, site.admin, site.token("ann"), site.tokens["old session"]]
    held += [signed(key, "eve", "admin"), signed(key, "bea"), session(site, signed(key, "bea"))]
    links, done = [], threading.Event()

    def breed() -> None:
        token = thief
        while not done.is_set():
            body = {"staff": f"t{len(held) % 3}", "role": "admin"}
            child = site.call("POST", "/v1/tokens", body, token=token)
            link = site.call("POST", "/v1/sales/s/links", {"bidder": "lee"}, token=token)
            if child.status < 300:
                held.append(token := json.loads(child.body)["token"])
            if link.status < 300:
                links.append(json.loads(link.body)["link"])

    threading.Thread(target=breed, daemon=True).start()
    time.sleep(1)
    site.send(signal.SIGSTOP, "g2")
    began = time.monotonic()
    print("Revoking everyone gets", site.call(*EVERYONE_AND_THE_LIST, key="all"))
    time.sleep(max(0, began + 6 - time.monotonic()))
    done.set()
    need(len(held) > 10 and links, "the thief issued nothing")
    site.send(signal.SIGCONT, "g2")
    bid = ("POST", "/v1/sales/s/lots/1/bids", {"amount": 9, "kind": "exact"})
    found = outcome(site.decided(*bid, token=site.token("ann"), key="late", via="g2"))
    expect("a bid at the gateway that was frozen", found, "token_revoked")
    tried = held[:10] + held[-30:]
    for via in "g1", "g2", "books":
        expect(f"the tokens at {via}", {read(site, it, via) for it in tried}, {"token_revoked"})
    sign_in = ("POST", "/v1/sales/s/sign-ins", {"link": links[-1], "device": "d" * 24})
    expect("the last link is refused", site.decided(*sign_in).status >= 400)
    expect(f"the heaps keep {(counts := remembered(site))}", max(counts) < 10)

    site.kill(*site.processes)
    site.start(*site.processes)
    for via in "g1", "g2", "books":
        expect(f"after a kill, at {via}", {read(site, it, via) for it in tried}, {"token_revoked"})
    expect("another house", read(site, south), 200)
    expect("a provider's new token", read(site, signed(key, "eve", "admin")), 200)
    site.sign_in()
    expect(
        "a new bidder's token", site.decided(*bid, token=site.token("ann"), key="new").status, 201
    )
    site.do("POST", "/v1/revocations", {"bidder": "ann"})
    expect("which can be revoked", read(site, site.token("ann")), "token_revoked")
    expect("the list", len(site.do("GET", "/v1/revocations")["revocations"]), 2)


main(drill)
