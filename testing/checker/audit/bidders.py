"""One process of bidders, who bid open loop, retry through other gateways, watch and read."""

import asyncio
import itertools
import json
import random
from collections.abc import Coroutine
from typing import Any, NamedTuple

from .net import PATIENCE_S, Http
from .page import Page
from .record import NO_ANSWER, USE_GATEWAY, Attempt, Json, Note, Recorder, Sighting, millis
from .rules import next_bid
from .staff import BIDDERS_PER_WORKER, Plan, Sale
from .stream import LOTS_IN_PLAY, Stream, View

MAX_BIDS_IN_FLIGHT = 2000
MAX_AMOUNT = 10**12
LAST_RETRIES = 1000
CONTEST_S = 1.5
LAST_CALL_MS = 250
STALL_S = 0.05
RESTLESS_PAGES = 4


class Bid(NamedTuple):
    sale: str
    lot: str
    bidder: str
    key: str
    amount: int
    kind: str


class Bidders:
    def __init__(self, plan: Plan, index: int) -> None:
        self._plan = plan
        self._index = index
        self._chance = random.Random(f"{plan.options.seed}/{index}")
        self._recorder = Recorder(plan.options.out, f"bidders-{index}")
        self._view = View(plan, self._recorder)
        self._now = self._view.now
        self._names = list(plan.tokens)[index * BIDDERS_PER_WORKER :][:BIDDERS_PER_WORKER]
        urls = plan.options.gateways
        self._http = [Http(url) for url in urls]
        self._streams = {
            name: [Stream(self._view, [url], name, watches=name == self._names[0]) for url in urls]
            for name in self._names
        }
        self._pages = [
            {
                name: Page(self._view, url, name, sale.name, restless=number < RESTLESS_PAGES)
                for number, (name, sale) in enumerate(zip(self._names, itertools.cycle(plan.sales)))
            }
            for url in plan.options.broadcasters
        ]
        self._in_flight: set[asyncio.Task[None]] = set()
        self._settled: list[Bid] = []
        self._contest_ends: dict[tuple[str, str], float] = {}

    async def run(self) -> None:
        roamer = Stream(self._view, self._plan.options.gateways, watches=True)
        streams = [stream for streams in self._streams.values() for stream in streams]
        pages = [page for pages in self._pages for page in pages.values()]
        async with asyncio.TaskGroup() as group:
            background = [group.create_task(stream.run(self._chance)) for stream in streams]
            for number, page in enumerate(pages):
                lifetime = 8 if number % 3 == 0 else float("inf")
                background.append(group.create_task(page.run(self._chance, lifetime)))
            background += [group.create_task(self._read_on(pages))] if pages else []
            background.append(group.create_task(roamer.run(self._chance, lifetime=3)))
            background += [group.create_task(self._read(http)) for http in self._http]
            background.append(group.create_task(self._note_stalls()))
            await asyncio.sleep(self._plan.start - self._now())
            await self._bid_until_all_close(group)
            for bid in self._chance.sample(self._settled, min(LAST_RETRIES, len(self._settled))):
                self._start(group, self._settle(bid))
                await asyncio.sleep(0.001)
            await asyncio.gather(*self._in_flight)
            await self._let_watchers_finish([*streams, *pages])
            for task in background:
                task.cancel()
        self._recorder.close()

    def _start(self, group: asyncio.TaskGroup, work: Coroutine[Any, Any, None]) -> None:
        task = group.create_task(work)
        self._in_flight.add(task)
        task.add_done_callback(self._in_flight.discard)

    async def _bid_until_all_close(self, group: asyncio.TaskGroup) -> None:
        options = self._plan.options
        due = self._now()
        for number in itertools.count():
            if not any(self._view.unclosed.values()) or self._now() > self._plan.deadline:
                return
            due += self._chance.expovariate(options.rate / options.workers)
            if due > self._now() or number % 16 == 0:
                await asyncio.sleep(due - self._now())
            sale = self._chance.choice(self._plan.sales)
            if len(self._in_flight) >= MAX_BIDS_IN_FLIGHT:
                self._recorder.add(sale.name, Note("unsent", self._now()))
            elif self._view.unclosed[sale.name]:
                self._start(group, self._place(self._invent(sale, f"k{self._index}-{number}")))

    async def _note_stalls(self) -> None:
        while True:
            due = self._now() + STALL_S
            await asyncio.sleep(STALL_S)
            if (late := self._now() - due) > STALL_S:
                for sale in self._plan.sales:
                    self._recorder.add(sale.name, Note("stall", due, value=late))

    async def _let_watchers_finish(self, streams: list[Stream]) -> None:
        give_up = self._now() + PATIENCE_S
        while any(stream.watching for stream in streams) and self._now() < give_up:
            await asyncio.sleep(0.1)
        for stream in streams:
            for sale, lot in stream.watching:
                self._recorder.add(sale, Note("still_waiting", self._now(), lot, stream.name))

    def _invent(self, sale: Sale, key: str) -> Bid:
        chance = self._chance
        lot = chance.choice(self._view.unclosed[sale.name][:LOTS_IN_PLAY])
        if chance.random() < 0.03:
            lot = str(max(1, int(lot) - LOTS_IN_PLAY))
        state = self._view.newest.get((sale.name, lot))
        amount = state.ask if state else 100
        if state and not self._contested(sale, state):
            amount = 100
        else:
            for _ in range(chance.choice([0, 0, 0, 1, 2, 4])):
                amount = next_bid(sale.terms, amount)
        amount = min(amount, MAX_AMOUNT) + (chance.random() < 0.05)
        kind = chance.choice(["exact", "max"])
        joined = [name for at in self._pages for name, page in at.items() if page.sale == sale.name]
        names = joined if joined and chance.random() < 0.8 else self._names
        return Bid(sale.name, lot, chance.choice(names), key, amount, kind)

    def _contested(self, sale: Sale, state: Sighting) -> bool:
        """Serious bids must stop, but for snipers, or no soft close or hammer would ever fall."""
        left = millis(state.ends_at) - self._now() * 1000 if state.ends_at else 0
        if state.status == "upcoming" or left > sale.terms["soft_close_ms"]:
            return True
        if self._plan.options.one_end and left > LAST_CALL_MS:
            return False
        ends = self._contest_ends.setdefault((sale.name, state.lot), self._now() + CONTEST_S)
        sniping = abs(left) < 15 and self._chance.random() < (0.3 if state.ends_at else 0.01)
        return self._now() < ends or sniping

    async def _place(self, bid: Bid) -> None:
        luck = self._chance.random()
        if luck < 0.1:
            if not (await self._send(bid, self._chance.randrange(len(self._http)))).settles:
                self._recorder.add(bid.sale, Note("abandoned", self._now(), bid.lot, bid.key))
            return
        if 0.2 <= luck < 0.23:
            rival = [self._settle(bid, 1)] if luck < 0.22 else []
            await asyncio.gather(self._settle(bid, abandon=True), *rival)
            return
        await asyncio.gather(*(self._settle(bid, copy) for copy in range(2 if luck < 0.2 else 1)))
        if luck > 0.9:
            self._settled.append(bid)
            earlier = self._chance.choice(self._settled[-500:])
            reused = earlier._replace(amount=earlier.amount + 1)
            await self._send(reused if luck > 0.98 else earlier, self._chance.randrange(64))

    async def _settle(self, bid: Bid, copy: int = 0, abandon: bool = False) -> None:
        for gateway in itertools.count(hash(bid.key) % len(self._http) + copy):
            attempt = await self._send(bid, gateway, abandon)
            if attempt.status not in (NO_ANSWER, USE_GATEWAY, 429, 503):
                return
            if self._now() > self._plan.deadline + PATIENCE_S:
                return
            if attempt.status != USE_GATEWAY:
                await asyncio.sleep(self._chance.uniform(0.05, 0.5))

    def _page_for(self, bid: Bid) -> tuple[int, Page] | None:
        """A few bids go to a broadcaster that has not invited them."""
        if not self._pages or self._chance.random() < 0.15:
            return None
        place = self._chance.randrange(len(self._pages))
        page = self._pages[place][bid.bidder]
        is_tried = page.is_invited(bid.sale) or (page.may_try() and self._chance.random() < 0.1)
        return (len(self._http) + place, page) if is_tried and page.can_take(bid.key) else None

    async def _send(self, bid: Bid, gateway: int, abandon: bool = False) -> Attempt:
        gateway %= len(self._plan.gateways_of(bid.sale))
        stream = self._streams[bid.bidder][gateway]
        body: Json = {"amount": bid.amount, "kind": bid.kind} | (
            {"abandon": True} if abandon else {}
        )
        token = await self._plan.token(bid.bidder)
        sent, written, pong = self._now(), None, None

        def on_written() -> None:
            nonlocal written
            written = self._now()

        def on_pong() -> None:
            nonlocal pong
            pong = self._now()

        invited = True
        if broadcaster := self._page_for(bid):
            gateway, stream = broadcaster
            invited = stream.is_invited(bid.sale)
        if broadcaster or (stream.can_take(bid.key) and self._chance.random() < 0.85):
            via = stream.name
            message = {"sale": bid.sale, "lot": bid.lot, "key": bid.key, **body}
            status, text, done = await stream.bid(message, on_written, on_pong)
        else:
            path = f"/v1/sales/{bid.sale}/lots/{bid.lot}/bids"
            http = self._http[gateway]
            status, text = await http.call("POST", path, token, body, bid.key, on_written)
            via, done = "", self._now()
        request = (bid.lot, bid.bidder, bid.key, bid.amount, bid.kind)
        attempt = Attempt(
            *request, via, sent, done, status, text, gateway, written, abandon, pong, invited
        )
        self._recorder.add(bid.sale, attempt)
        return attempt

    async def _read_on(self, pages: list[Page]) -> None:
        while in_play := self._view.in_play():
            (sale, lot), page = self._chance.choice(in_play), self._chance.choice(pages)
            if page.socket:
                asked = self._now()
                status, state = await page.read(f"/v1/sales/{sale}/lots/{lot}")
                if status == 200:
                    self._view.saw(sale, Sighting.of(state, "", asked, 0, self._now()))
            await asyncio.sleep(0.05)

    async def _read(self, http: Http) -> None:
        while in_play := self._view.in_play():
            sale, lot = self._chance.choice(in_play)
            asked = self._now()
            status, text = await http.call("GET", f"/v1/sales/{sale}/lots/{lot}")
            if status == 200:
                self._view.saw(sale, Sighting.of(json.loads(text), "", asked, 0, self._now()))
            await asyncio.sleep(0.02)


def run_bidders(plan: Plan, index: int) -> None:
    asyncio.run(Bidders(plan, index).run())
