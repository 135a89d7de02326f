"""Random trade in the interface of 0.1.0, and a record of its answers."""

import http.client
import itertools
import json
import random
import time
from collections import Counter
from datetime import datetime, timedelta, timezone
from typing import Iterator, NamedTuple
from urllib.parse import quote, urlsplit

from house import FAR, PATIENCE_S, Api, Json, wait_for

BIDDERS = ["ann", "bob", "Zoë", "007", "d'Arcy / co", "sue"]
LOTS = ["1", "2", "3", "4", "5", "6", "7", "8", "27A", "Ω 9"]
PREMIUM = [{"from": 0, "bps": 2400}, {"from": 50000, "bps": 1250}]
TAX_BPS = [0, 2000, 2500]


class Request(NamedTuple):
    token: str
    method: str
    path: str
    body: bytes | None
    key: str


def differences(where: str, then: Json, now: Json, loose: set[str]) -> Iterator[str]:
    """A later release may add fields. With loose names, a list may also have grown."""
    if isinstance(then, dict) and isinstance(now, dict):
        for name in then.keys() - loose:
            yield from differences(f"{where}/{name}", then[name], now.get(name), loose)
    elif isinstance(then, list) and isinstance(now, list) and len(then) <= len(now):
        if len(then) < len(now) and not loose:
            yield f"{where} has gained {now[len(then):]}"
        for number, pair in enumerate(zip(then, now)):
            yield from differences(f"{where}/{number}", *pair, loose)
    elif then != now:
        yield f"{where} was {then!r:.200} and is {now!r:.200}"


class Record:
    def __init__(self, urls: list[str]) -> None:
        self.links = [http.client.HTTPConnection(urlsplit(it).netloc, timeout=40) for it in urls]
        self.writes: dict[Request, tuple[int, bytes]] = {}
        self.reads: dict[Request, tuple[int, bytes]] = {}
        self.renewed: dict[str, str] = {}  # The tokens that replace those which a restore ended.
        self.tries: list[str] = []  # What became of each try at the last request.

    def send(self, request: Request) -> tuple[int, bytes]:
        headers = {"Authorization": f"Bearer {self.renewed.get(request.token, request.token)}"}
        headers |= {"Idempotency-Key": request.key} if request.key else {}
        deadline = time.monotonic() + PATIENCE_S
        self.tries = []
        links = itertools.cycle(random.sample(self.links, len(self.links)))
        while time.monotonic() < deadline:
            link = next(links)
            try:
                link.request(request.method, request.path, request.body, headers)
                self.tries.append(f"written to {link.port} by {time.time():.3f}")
                response = link.getresponse()
                answer = response.status, response.read()
                self.tries.append(f"{answer!r:.300} at {time.time():.3f}")
                if response.status not in (429, 503):
                    return answer
            except (OSError, http.client.HTTPException) as error:
                self.tries.append(f"{error!r} from {link.port} at {time.time():.3f}")
                link.close()
            time.sleep(0.05)
        raise AssertionError(f"no answer to {request[1:]}")

    def write(self, request: Request) -> Json:
        """Some refusals use up no key, and only a bid's are promised to."""
        status, body = self.send(request)
        if status < 300 or (status == 409 and request.path.endswith("/bids")):
            self.writes[request] = status, body
        return json.loads(body)

    def read(self, token: str, path: str) -> Json:
        request = Request(token, "GET", path, None, "")
        self.reads[request] = self.send(request)
        return json.loads(self.reads[request][1])

    def check(self, loose: set[str]) -> None:
        """Every key gives its first answer, a bid's to the byte. Reads may differ in loose names."""
        found, counts = [], Counter[str]()
        for request, (status, then) in (self.writes | self.reads).items():
            where, (now_status, now) = f"{request.path} {request.key}", self.send(request)
            is_bid = request.key and request.path.endswith("/bids")
            counts[f"bids with {status}" if is_bid else "commands" if request.key else "reads"] += 1
            if now_status != status or (is_bid and now != then):
                found.append(f"{where} was {status} {then!r} and is {now_status} {now!r}")
            else:
                names = set() if request.key else loose
                found += differences(where, json.loads(then), json.loads(now), names)
        print(f"  {dict(counts)}: {len(found)} differences")
        assert not found, "\n".join(random.sample(found, min(len(found), 25)))


class Sale:
    def __init__(self, record: Record, staff: Api, name: str, chance: random.Random) -> None:
        self.record, self.staff, self.chance = record, staff, chance
        self.path, self.live = f"/v1/sales/{name}", chance.random() < 0.5
        self.tokens = {bidder: staff.bidder(bidder).token for bidder in BIDDERS}
        self.lots, self.keys = list(LOTS), 0
        self.terms = {
            "title": f"Vente d'été {name}",
            "currency": chance.choice(["GBP", "JPY", "KWD"]),
            "kind": "live" if self.live else "timed",
            "registration": chance.choice(["open", "open", "approval"]),
            "premium": PREMIUM,
            "tax_bps": 2000,
        } | ({} if self.live else {"soft_close_ms": chance.choice([0, 1000])})
        self.do("PUT", "", self.terms)
        self.specs = {lot: self.spec(lot) for lot in self.lots}
        self.do("POST", "/lots", [{"lot": lot} | spec for lot, spec in self.specs.items()])

    def spec(self, lot: str) -> Json:
        soon = datetime.now(timezone.utc) + timedelta(seconds=self.chance.uniform(8, 20))
        end = self.chance.choice([FAR, soon.isoformat(timespec="milliseconds")])
        more = self.chance.choice([{}, {"reserve": 30000}, {"consignor": "sue"}])
        return (
            {"title": f"Sèvres {lot}", "opening": 1000}
            | more
            | ({} if self.live else {"ends_at": end})
        )

    def do(self, method: str, path: str, body: Json, bidder: str = "") -> Json:
        self.keys += 1
        token = self.tokens.get(bidder, self.staff.token)
        sent = (body if isinstance(body, str) else json.dumps(body)).encode()
        return self.record.write(Request(token, method, self.path + path, sent, f"k{self.keys}"))

    def step(self) -> None:
        pick = self.chance.choice
        current = self.live and self.chance.random() < 0.6
        name = (current and self.staff.do("GET", self.path).get("current_lot")) or pick(self.lots)
        lot, bidder = f"/lots/{quote(name, safe='')}", pick(BIDDERS)
        state = self.staff.do("GET", self.path + lot)
        ask, seen = state.get("ask") or 1000, {"version": state["version"]}
        roll = self.chance.random()
        if roll < 0.62:
            bid = {
                "amount": pick([ask, ask, ask, 2 * ask, ask + 1, 100]),
                "kind": pick(["exact", "max"]),
            }
            self.do("POST", f"{lot}/bids", bid, bidder)
        elif roll < 0.8 and self.live:
            moves = {
                "open": [{"action": it} for it in ("hammer", "hammer", "fair_warning", "pass")]
                + 4 * [{"action": "bid", "amount": ask, "bidder": bidder}],
                "hammered": [{"action": it} for it in ("confirm", "confirm", "reopen")],
            }
            move = pick(moves.get(state["status"], [{"action": "open"}]))
            self.do("POST", f"{lot}/rostrum", move | seen)
        elif roll < 0.86:
            change = pick(
                [{"status": "declined"}, {"limit": 40 * ask}] + 6 * [{"status": "approved"}]
            )
            self.do("PUT", f"/bidders/{quote(bidder, safe='')}", change)
        elif roll < 0.88:
            self.do("PUT", "/my/registration", {"name": bidder, "email": "a@x.example"}, bidder)
        elif roll < 0.92:
            self.do(
                "POST", f"{lot}/adjustments", {"bidder": bidder, "hammer": ask, "reason": "Slip"}
            )
        elif roll < 0.935:
            self.do("POST", f"{lot}/reoffer", seen | ({} if self.live else {"ends_at": FAR}))
            self.lots = [
                it["lot"] for it in self.staff.do("GET", f"{self.path}/lots?limit=30")["lots"]
            ]
        elif roll < 0.94:
            self.do("POST", f"{lot}/withdraw", seen)
        elif roll < 0.955:
            self.do("POST", f"{lot}/reserve", {"reserve": ask})
        elif roll < 0.97 and name in self.specs:
            self.do("PUT", lot, self.specs[name] | {"description": f"Chip {self.keys}"})
        elif roll < 0.98:
            self.do("PUT", "", self.terms | {"tax_bps": pick(TAX_BPS)})
        elif roll < 0.99:
            self.do("POST", "/pause", {})
            self.do("POST", f"{lot}/bids", {"amount": ask}, bidder)
            self.do("POST", "/resume", {})
        elif roll < 0.995:
            rows = "".join(f"{100 + it},Jug,{pick([10, 20])}\n" for it in range(pick([3, 250])))
            times = "" if self.live else "?first_close=2099-02-01T00:00Z&gap=60s"
            self.do("POST", f"/catalogue{times}", "Lot,Title,Opening\n" + rows)
        else:
            rows = "".join(f"p{it},Name {it}\n" for it in range(pick([3, 250])))
            self.do("POST", "/bidders/import", "Bidder,Name\n" + rows)

    def is_at_rest(self) -> bool:
        return all(
            it["settlement"]["status"] == "settled"
            if it.get("settlement")
            else (it.get("ends_at") or FAR) >= FAR[:4]
            for it in self.staff.all(f"{self.path}/lots?limit=1000", "lots")
        )

    def read_everything(self) -> None:
        wait_for(lambda: self.is_at_rest())
        lists = ("lots", "bidders", "history", "results", "invoices")
        paths = ["", "/summary"] + [f"/{it}?limit=1000" for it in lists]
        parts = ("", "/entry", "/history?limit=1000", "/settlement")
        paths += [f"/lots/{quote(lot, safe='')}{it}" for lot in self.lots for it in parts]
        for path in paths:
            self.record.read(self.staff.token, self.path + path)
        for token in self.tokens.values():
            for part in ("bids", "invoice", "registration"):
                self.record.read(token, f"{self.path}/my/{part}")
