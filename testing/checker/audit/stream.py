"""A client's view of the sales, and the streams that feed it and carry its bids."""

import asyncio
import json
import random
import uuid

from .net import BROKEN, PATIENCE_S, WebSocket, Written
from .record import CLOSED, NO_ANSWER, Json, Note, Recorder, Sighting
from .staff import Plan

LOTS_IN_PLAY = 3
Answer = tuple[int, str, float]


class View:
    """The newest state of each lot that this process has been shown."""

    def __init__(self, plan: Plan, recorder: Recorder) -> None:
        self.now = plan.options.clock.now
        self.recorder = recorder
        self.plan = plan
        self.newest: dict[tuple[str, str], Sighting] = {}
        self.states: dict[tuple[str, str], Json] = {}  # The last on any stream, whole.
        self.unclosed = {sale.name: list(sale.lots) for sale in plan.sales}

    def saw(self, sale: str, sighting: Sighting) -> None:
        self.recorder.add(sale, sighting)
        known = self.newest.get((sale, sighting.lot))
        if known is None or known.version < sighting.version:
            self.newest[sale, sighting.lot] = sighting
        if sighting.status in CLOSED and sighting.lot in self.unclosed[sale]:
            self.unclosed[sale].remove(sighting.lot)

    def in_play(self) -> list[tuple[str, str]]:
        return [(sale, lot) for sale, lots in self.unclosed.items() for lot in lots[:LOTS_IN_PLAY]]


class Stream:
    """A connection that is opened again, to the next of its gateways, whenever it ends."""

    _path = "/v1/stream"

    def __init__(
        self, view: View, urls: list[str], bidder: str = "", watches: bool = False
    ) -> None:
        self.name = ""
        self.socket: WebSocket | None = None
        self.watching: set[tuple[str, str]] = set()
        self._view = view
        self._urls = list(urls)
        self._bidder = bidder
        self._watches = watches
        self._asked: dict[tuple[str, str], tuple[float, int]] = {}
        self._waiting: dict[str, asyncio.Future[Answer]] = {}
        self._pongs: dict[str, Written] = {}
        self._heard = 0.0
        self._lost_at: float | None = None

    async def run(self, chance: random.Random, lifetime: float = float("inf")) -> None:
        while True:
            self._urls.append(self._urls.pop(0))
            token = self._bidder and await self._view.plan.token(self._bidder)
            try:
                socket = await WebSocket.open(self._urls[0], self._path)
            except BROKEN:
                await asyncio.sleep(0.2)
                continue
            self.socket, self.name, self._heard = socket, uuid.uuid4().hex[:12], self._view.now()
            self._greet(socket, token, chance)
            leave_at = self._view.now() + lifetime * chance.uniform(0.5, 1.5)
            tending = asyncio.create_task(self._tend(socket, chance, leave_at))
            try:
                async for text in socket.messages():
                    self._receive(text)
            except BROKEN:
                pass
            finally:
                tending.cancel()
                self._hang_up(socket, on_purpose=self._view.now() >= leave_at)

    def _greet(self, socket: WebSocket, token: str, chance: random.Random) -> None:
        if token:
            socket.send({"type": "auth", "token": token})

    def _hang_up(self, socket: WebSocket, on_purpose: bool) -> None:
        socket.close()
        self.socket = None
        self.watching.clear()
        self._asked.clear()
        self._pongs.clear()
        if len(self._urls) > 1 and not on_purpose:
            self._lost_at = self._lost_at or self._heard
        for key in list(self._waiting):
            self._answer(key, NO_ANSWER, "connection_lost")

    async def _tend(self, socket: WebSocket, chance: random.Random, leave_at: float) -> None:
        while self._view.now() < self._heard + PATIENCE_S:
            if self._view.now() >= leave_at and not self._waiting:
                break
            if self._view.now() > self._heard + 1:
                socket.send({"type": "ping"})
            self._ask(socket, chance)
            await asyncio.sleep(0.1)
        self.socket = None
        socket.close()

    def _ask(self, socket: WebSocket, chance: random.Random) -> None:
        for sale, lot in self._view.in_play() if self._watches else []:
            is_used = self._urls[0] in self._view.plan.gateways_of(sale)
            if is_used and (sale, lot) not in self.watching:
                self._watch(socket, sale, lot, with_since=chance.random() < 0.5)

    def _watch(self, socket: WebSocket, sale: str, lot: str, with_since: bool) -> None:
        message: Json = {"type": "watch", "sale": sale, "lot": lot}
        if with_since and (known := self._view.newest.get((sale, lot))):
            message["since"] = known.version
        self.watching.add((sale, lot))
        self._asked[sale, lot] = (self._view.now(), message.get("since", 0))
        socket.send(message)

    def _receive(self, text: str | bytes) -> None:
        assert isinstance(text, str), "only a joined stream gets binary messages"
        self._heard = now = self._view.now()
        message = json.loads(text)
        kind, sale, lot = message["type"], message.get("sale"), message.get("lot")
        if kind == "lot":
            self._receive_state(sale, lot, message)
        elif kind == "receipt":
            self._answer(message["key"], 201, text)
        elif kind == "error" and "key" in message:
            self._answer(message["key"], message["status"], text)
        elif kind in ("won", "leading", "outbid", "stale"):
            note = Note(kind, now, lot, self._bidder, message.get("version", 0), self.name)
            self._view.recorder.add(sale, note)
        elif kind == "pong" and (ponged := self._pongs.pop(message.get("id"), None)):
            ponged()
        elif kind == "reconnect":
            plan = self._view.plan
            gateway = plan.options.entrances.index(self._urls[0])
            self._view.recorder.add(plan.sales[0].name, Note(kind, now, value=gateway))
        elif kind == "error":
            print(f"an error that answers no bid: {text}", flush=True)

    def _receive_state(self, sale: str, lot: str, state: Json) -> None:
        asked, since = self._asked.pop((sale, lot), (None, 0))
        self._view.saw(sale, Sighting.of(state, self.name, asked, since, self._heard))
        self._view.states[sale, lot] = state
        if self._lost_at and not self._asked:
            wait = self._heard - self._lost_at
            self._view.recorder.add(sale, Note("current_again", self._lost_at, value=wait))
            self._lost_at = None
        if state["status"] in CLOSED:
            self.watching.discard((sale, lot))
            self._unwatch(sale, lot)

    def _unwatch(self, sale: str, lot: str) -> None:
        if self.socket:
            self.socket.send({"type": "unwatch", "sale": sale, "lot": lot})

    def _answer(self, key: str, status: int, text: str) -> None:
        if (future := self._waiting.pop(key, None)) and not future.done():
            future.set_result((status, text, self._view.now()))

    def can_take(self, key: str) -> bool:
        return self.socket is not None and key not in self._waiting

    async def bid(self, message: Json, written: Written, ponged: Written) -> Answer:
        assert self.socket
        future: asyncio.Future[Answer] = asyncio.Future()
        self._waiting[message["key"]] = future
        self.socket.send({"type": "bid", **message}, written)
        if self._view.plan.options.pings:
            self._pongs[ping := uuid.uuid4().hex[:12]] = ponged
            self.socket.send({"type": "ping", "id": ping})
        # The key stays taken after a timeout, so a late answer is never read as another copy's.
        try:
            async with asyncio.timeout(PATIENCE_S):
                return await future
        except TimeoutError:
            return NO_ANSWER, "silence", self._view.now()
