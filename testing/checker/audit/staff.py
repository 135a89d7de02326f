"""The house's side of a run: creating the sales before it, and reading their records after it."""

import asyncio
import json
import random
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import Any

from .net import Http
from .record import NO_ANSWER, Clock, Json, rfc3339

BIDDERS_PER_WORKER = 12
FLOOR_BIDDER = "floor"
LOT_SPACING_S = 2.0
RULER_SPACING_S = 0.25
LIVE_LOT_S = 4.0
LEAD_IN_S = 8.0
LOTS_AT_ONCE = 8
UNPAUSED_SHARE = 0.55  # Of a sale that is often paused, less the time that resuming gives back.

TABLE = [{"from": 0, "step": 10}, {"from": 2000, "step": 25}]
STYLES: list[Json] = [
    {"increments": TABLE, "soft_close_ms": 1000},
    {"increments": TABLE},
    {"increments": "saleroom", "soft_close_ms": 500},
    {"increments": TABLE, "registration": "approval", "default_limit": 4000},
    {"increments": "saleroom"},
    {"increments": TABLE, "kind": "live"},
]
HARD_AND_SOFT = STYLES[:2]
RULER = STYLES[1]  # Its lots fall due so often that any time which is not given back ends one.
COMMON_TERMS: Json = {
    "title": "Checker's sale",
    "currency": "GBP",
    "kind": "timed",
    "registration": "open",
    "soft_close_ms": 0,
    "premium": [{"from": 0, "bps": 2525}, {"from": 1500, "bps": 1225}],
    "tax_bps": 2000,
}


@dataclass
class Options:
    gateways: list[str]
    accounts: str
    token_file: Path
    out: Path
    seconds: float
    patience: float
    rate: float
    sales: int
    workers: int
    seed: int
    clock: Clock
    start: float | None = None
    one_end: bool = False
    pings: bool = False
    pauses: bool = False
    pieces: bool = False
    spared: int = 0  # In so many of the sales, nobody uses the last gateway.
    broadcasters: list[str] = field(default_factory=list)

    @property
    def entrances(self) -> list[str]:
        return self.gateways + self.broadcasters

    @property
    def token(self) -> str:
        """The admin's. A restore from a backup ends every token, and the file then gets a new one."""
        return self.token_file.read_text().strip()

    def pauses_sale(self, index: int) -> bool:
        return self.pauses and len(STYLES) <= index < self.sales - self.spared


@dataclass
class Sale:
    name: str
    terms: Json
    lots: dict[str, Json]

    @property
    def path(self) -> str:
        return f"/v1/sales/{self.name}"


@dataclass
class Plan:
    options: Options
    sales: list[Sale]
    tokens: dict[str, tuple[str, str]]  # Each bidder's, after the admin's token that issued it.
    start: float

    async def token(self, bidder: str) -> str:
        if self.tokens[bidder][0] != self.options.token:
            self.tokens[bidder] = await _issue(self.options, bidder)
        return self.tokens[bidder][1]

    @property
    def deadline(self) -> float:
        return self.start + self.options.seconds + self.options.patience

    def gateways_of(self, sale: str) -> list[str]:
        spared = self.sales[len(self.sales) - self.options.spared :]
        urls = self.options.gateways
        return urls[:-1] if any(each.name == sale for each in spared) else urls


class Staff:
    """Calls that are safe to repeat, sent to each server in turn until one answers."""

    def __init__(self, urls: list[str], options: Options) -> None:
        self._servers = [Http(url) for url in urls]
        self._options = options

    async def call(
        self,
        method: str,
        path: str,
        body: object = None,
        key: str = "",
        written: Callable[[str], None] = lambda url: None,
    ) -> Any:
        """Returns the answer, or None for a GET of something that does not exist."""
        give_up = self._options.clock.now() + self._options.patience
        while True:
            server, token = self._servers[0], self._options.token
            status, text = await server.call(
                method, path, token, body, key, partial(written, server.url)
            )
            if status in (200, 201):
                return json.loads(text)
            if status == 404 and method == "GET":
                return None
            if status not in (NO_ANSWER, 429, 503) or self._options.clock.now() > give_up:
                raise RuntimeError(f"{method} {path}: {status} {text}")
            self._servers.append(self._servers.pop(0))
            await asyncio.sleep(0.2)

    async def pages(self, path: str, field: str) -> list[Json]:
        items: list[Json] = []
        page = await self.call("GET", path)
        while page is not None:
            items += page[field]
            if page["next"] is None:
                break
            page = await self.call("GET", f"{path}&after={page['next']}")
        return items


async def _issue(options: Options, bidder: str) -> tuple[str, str]:
    issuer, staff = options.token, Staff(options.gateways, options)
    return issuer, (await staff.call("POST", "/v1/tokens", {"bidder": bidder}))["token"]


def _sale(options: Options, index: int, start: float, chance: random.Random) -> Sale:
    style = STYLES[index % len(STYLES)]
    terms = COMMON_TERMS | style
    live = terms["kind"] == "live"
    spacing = LIVE_LOT_S if live else RULER_SPACING_S if style is RULER else LOT_SPACING_S
    lots: dict[str, Json] = {}
    seconds = options.seconds * (UNPAUSED_SHARE if options.pauses_sale(index) else 1)
    for number in range(1, int(seconds / spacing) + 1):
        spec: Json = {"lot": str(number), "title": f"Lot {number}", "opening": 100}
        if not live:
            spec["ends_at"] = rfc3339(start + spacing * (number + index / options.sales))
        if chance.random() < 0.3:
            spec["reserve"] = chance.choice([505, 2000, 10**15])
        if options.pieces and terms["soft_close_ms"] and number % 4 in (1, 2):
            spec["closing_group"] = f"pair {number // 4}"
            spec["ends_at"] = (
                lots[str(number - 1)]["ends_at"] if number % 4 == 2 else spec["ends_at"]
            )
        if options.pieces and number % 4 == 0:
            spec["quantity"] = 3
        lots[spec["lot"]] = spec
    return Sale(f"check-{options.seed}-{index}", terms, lots)


def _sale_of_one_lot(options: Options, index: int, start: float) -> Sale:
    terms = COMMON_TERMS | HARD_AND_SOFT[index % 2]
    spec = {
        "lot": "1",
        "title": "Lot 1",
        "opening": 100,
        "ends_at": rfc3339(start + options.seconds),
    }
    return Sale(f"check-{options.seed}-{index}", terms, {"1": spec})


async def prepare(options: Options) -> Plan:
    staff = Staff(options.gateways, options)
    bidders = [f"b{number}" for number in range(options.workers * BIDDERS_PER_WORKER)]
    tokens = {bidder: await _issue(options, bidder) for bidder in bidders}
    start = options.start or options.clock.now() + LEAD_IN_S
    chance = random.Random(options.seed)
    sales = [
        _sale_of_one_lot(options, index, start)
        if options.one_end
        else _sale(options, index, start, chance)
        for index in range(options.sales)
    ]
    for sale in sales:
        (options.out / sale.name).mkdir(parents=True)
        await staff.call("PUT", sale.path, sale.terms)
        await staff.call("POST", f"{sale.path}/lots", list(sale.lots.values()))
        registrations = [{"bidder": bidder} for bidder in [*bidders, FLOOR_BIDDER]]
        await staff.call("POST", f"{sale.path}/bidders", registrations)
    return Plan(options, sales, tokens, start)


async def collect(options: Options, sale: Sale) -> None:
    staff = Staff(options.gateways, options)
    give_up = options.clock.now() + options.patience
    histories: Json = dict.fromkeys(sale.lots)
    states, settlements = histories.copy(), histories.copy()

    async def read(lot: str) -> None:
        path = f"{sale.path}/lots/{lot}"
        settlement = await staff.call("GET", f"{path}/settlement")
        while settlement and settlement["status"] != "settled" and options.clock.now() < give_up:
            await asyncio.sleep(0.5)
            settlement = await staff.call("GET", f"{path}/settlement")
        settlements[lot] = settlement or {}
        histories[lot] = await staff.pages(f"{path}/history?limit=1000", "events")
        states[lot] = await staff.call("GET", path) or {}

    for some in range(0, len(sale.lots), LOTS_AT_ONCE):
        await asyncio.gather(*map(read, list(sale.lots)[some:][:LOTS_AT_ONCE]))
    accounts = Staff([options.accounts], options)
    final = {
        "terms": sale.terms,
        "lots": sale.lots,
        "histories": histories,
        "states": states,
        "settlements": settlements,
        "invoices": await staff.pages(f"{sale.path}/invoices?limit=100", "invoices"),
        "bookings": await accounts.pages(f"/v1/settlements?sale={sale.name}", "settlements"),
        "conflicts": await accounts.pages(f"/v1/conflicts?sale={sale.name}", "conflicts"),
        "balances": (await accounts.call("GET", f"/v1/balances?sale={sale.name}"))["balances"],
    }
    (options.out / sale.name / "final.json").write_text(json.dumps(final))
