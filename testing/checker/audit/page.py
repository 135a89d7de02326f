"""A bidder's joined stream at a broadcaster, which keeps the rules of docs/stream.md."""

import asyncio
import json
import random
import uuid
from collections.abc import Iterator

from .net import PATIENCE_S, WebSocket
from .record import CLOSED, NO_ANSWER, Json, Note, rfc3339
from .stream import LOTS_IN_PLAY, Stream, View

MOVE_EVERY_S = 3
SIGN_IN_WITHIN_S = 2
LOOK_EVERY_S = 0.5


def varints(data: bytes) -> Iterator[int]:
    value = shift = 0
    for byte in data:
        value, shift = value | (byte & 0x7F) << shift, shift + 7
        if byte < 0x80:
            yield value
            value = shift = 0


def clocks(message: Json) -> Iterator[tuple[str, int, int, int]]:
    """Each lot, the version that its state is made from, and its new version and end."""
    return zip(message["lots"], message["from"], message["versions"], message["ends"], strict=True)


def _ends_at(end: int) -> str | None:
    return rfc3339((end + 0.5) / 1000).replace("+00:00", "Z") if end else None


class Page(Stream):
    """One that is restless signs in late, and moves from sale to sale."""

    _path = "/v1/stream?one_house&clocks"

    def __init__(self, view: View, url: str, bidder: str, sale: str, restless: bool) -> None:
        super().__init__(view, [url], bidder)
        self.sale = sale
        self._restless = restless
        self._reads: dict[str, asyncio.Future[Json]] = {}
        self._forget()

    def _forget(self) -> None:
        self._token = ""  # Until it has been sent.
        self._join = ""  # Until the id of a join that changes the sale or the bidder has its pong.
        self._signed_in = False
        self._via_stream = True
        self._refs: dict[int, Json] = {}
        self._offered: dict[str, Json] = {}
        self._shown: dict[str, Json] = {}
        self._stale: set[str] = set()
        self._leads: dict[tuple[str, str], bool] = {}
        self._sign_in_at = self._move_at = self._look_at = 0.0

    def is_invited(self, sale: str) -> bool:
        return sale == self.sale and self._signed_in and not self._join and self._via_stream

    def may_try(self) -> bool:
        """Whether a bid would get a receipt or 421, and not 401."""
        return self._signed_in

    def _greet(self, socket: WebSocket, token: str, chance: random.Random) -> None:
        self._forget()
        self._token, now = token, self._view.now()
        self._sign_in_at = now + self._restless * chance.uniform(0, SIGN_IN_WITHIN_S)
        self._move_at = now + chance.expovariate(1 / MOVE_EVERY_S)
        self._send_join(socket, chance, is_new=True)

    def _wanted(self) -> list[str]:
        """A lot stays until this page has shown its close."""
        lots = [lot for _, lot in self.watching] + self._view.unclosed[self.sale][:LOTS_IN_PLAY]
        return sorted(set(lots))

    def _is_answered(self) -> bool:
        """A `same` names no sale, so none may be on its way when the sale changes."""
        return not self._join and not self._asked

    def _signs_in(self) -> bool:
        return bool(self._token) and self._view.now() >= self._sign_in_at

    def _ask(self, socket: WebSocket, chance: random.Random) -> None:
        now = self._view.now()
        if now > self._look_at and now < self._heard + LOOK_EVERY_S:
            self._look_at = now + LOOK_EVERY_S
            for lot, state in self._shown.items():
                if lot not in self._stale and (self.sale, lot) in self.watching:
                    self._note(self.sale, "looks_current", lot, state["version"])
        others = [name for name, lots in self._view.unclosed.items() if lots and name != self.sale]
        if self._restless and now > self._move_at and others and self._is_answered():
            self.sale, self._move_at = (
                chance.choice(others),
                now + chance.uniform(0, 2) * MOVE_EVERY_S,
            )
            self.watching, self._shown, self._stale, self._offered = set(), {}, set(), {}
            self._send_join(socket, chance, is_new=True)
        elif self._signs_in() or len(self._wanted()) > len(self.watching):
            self._send_join(socket, chance, is_new=False)

    def _send_join(self, socket: WebSocket, chance: random.Random, is_new: bool) -> None:
        lots, versions = self._wanted(), []
        for lot in lots:
            if (self.sale, lot) not in self.watching:
                known = self._view.states.get((self.sale, lot)) if chance.random() < 0.5 else None
                self._offered[lot] = known or {"version": 0}
                self._asked[self.sale, lot] = (self._view.now(), self._offered[lot]["version"])
                self.watching.add((self.sale, lot))
                self._leads.pop((self.sale, lot), None)
            versions.append(self._offered[lot]["version"])
        message: Json = {"type": "join", "sale": self.sale, "lots": lots, "versions": versions}
        if self._signs_in():
            message["token"], self._token = self._token, ""
        if is_new or "token" in message:
            message["id"] = self._join = uuid.uuid4().hex[:12]
        socket.send(message)

    def _note(self, sale: str, what: str, lot: str = "", value: float = 0) -> None:
        self._view.recorder.add(sale, Note(what, self._heard, lot, self._bidder, value, self.name))

    def _receive(self, text: str | bytes) -> None:
        self._heard = self._view.now()
        if isinstance(text, bytes):
            if numbers := list(varints(text))[1:]:
                self._update(*numbers[:6])
            return
        message = json.loads(text)
        match message["type"]:
            case "lot":
                self._refs[message["ref"]] = message
                self._receive_state(message["sale"], message["lot"], message)
            case "clocks" if message["sale"] == self.sale:
                for moved in clocks(message):
                    self._move_clock(*moved)
            case "signed_in":
                self._signed_in = True
                self._leads.clear()
            case "bidding":
                self._via_stream = message["via"] == "stream"
                self._note(message["sale"], "invited" if self._via_stream else "sent_to_gateways")
            case "standing":
                self._leads[message["sale"], message["lot"]] = message["leads"]
            case "same":
                for lot in message["lots"]:
                    self._receive_state(self.sale, lot, self._offered[lot])
            case "answer" if future := self._reads.get(message["id"]):
                future.set_result(message)
            case "pong" if self._join and message.get("id") == self._join:
                self._join = ""
            case "stale" if message["sale"] == self.sale:
                self._stale.add(message["lot"])
                super()._receive(text)
            case _:
                super()._receive(text)

    def _update(self, ref: int, version: int, bids: int, price: int, ask: int, end: int) -> None:
        changed = {"version": version, "bids": bids, "price": price or None, "ask": ask}
        state: Json = self._refs[ref] | changed | {"ends_at": _ends_at(end)}
        self._receive_state(state["sale"], state["lot"], state)

    def _move_clock(self, lot: str, base: int, version: int, end: int) -> None:
        """It is shown no state but this stream's, so it must hold the one that is meant."""
        if (self.sale, lot) in self.watching:
            held = self._shown.get(lot) or self._offered[lot]
            if held["version"] == base:
                moved = {"version": version, "ends_at": _ends_at(end)}
                self._receive_state(self.sale, lot, held | moved)
            else:
                self._note(self.sale, "lacked_a_state", lot, base)

    def _receive_state(self, sale: str, lot: str, state: Json) -> None:
        super()._receive_state(sale, lot, state)
        if (sale, lot) in self.watching:
            self._shown[lot] = state
            self._stale.discard(lot)
        if self._signed_in and state["status"] not in CLOSED:
            what = "looks_ahead" if self._leads.get((sale, lot)) else "looks_behind"
            self._note(sale, what, lot, state["version"])

    def _unwatch(self, sale: str, lot: str) -> None:
        """The next join leaves it out."""

    async def read(self, path: str) -> tuple[int, Json]:
        assert self.socket
        name = uuid.uuid4().hex[:12]
        self._reads[name] = asyncio.Future()
        self.socket.send({"type": "read", "id": name, "path": path})
        try:
            answer = await asyncio.wait_for(asyncio.shield(self._reads[name]), PATIENCE_S)
            return answer["status"], answer["body"]
        except TimeoutError:
            return NO_ANSWER, {}
        finally:
            del self._reads[name]
