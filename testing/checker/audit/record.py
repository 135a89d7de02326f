"""What a run writes down: a folder for each sale, holding lines of JSON."""

import json
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from datetime import datetime, timezone
from math import inf
from pathlib import Path
from typing import Any, NamedTuple, TextIO

Json = dict[str, Any]
Window = tuple[float, float]

CLOSED = ("sold", "passed", "withdrawn", "void")
EPOCH = 2**32
ABSENTEE = "absentee"  # Leaves a maximum, and is declined before anyone bids against it.
NO_ANSWER = 0
USE_GATEWAY = 421
REFUSED = "connection_refused"
DELIVERIES = "deliveries.jsonl"


class Clock:
    """Unix time that every process of a run agrees on, and that no step of the wall clock moves."""

    def __init__(self) -> None:
        self._offset = time.time() - time.monotonic()

    def now(self) -> float:
        return time.monotonic() + self._offset


def millis(stamp: str) -> int:
    return round(datetime.fromisoformat(stamp).timestamp() * 1000)


def rfc3339(seconds: float) -> str:
    return datetime.fromtimestamp(seconds, timezone.utc).isoformat(timespec="milliseconds")


class Attempt(NamedTuple):
    """One sending of a bid, or of a clerk's action, whose name is then the `kind`."""

    lot: str
    sender: str
    key: str
    amount: int
    kind: str
    stream: str  # Empty over HTTP.
    sent: float
    done: float
    status: int
    body: str  # The answer as it came, or why there was none.
    gateway: int = -1  # By its place in the list, in which broadcasters come last.
    written: float | None = None  # When the kernel had all of a bid; None if it had to wait.
    abandon: bool = False
    pong: float | None = None  # When a ping that followed a bid on its stream was answered.
    invited: bool = True  # False if a broadcaster had not asked for it.

    @property
    def read_by(self) -> float:
        """When the gateway had certainly read it."""
        return self.pong or (inf if self.status == NO_ANSWER else self.done)

    @property
    def found_no_lease(self) -> bool:
        return self.status == 503 and "lost its lease" in self.body

    @property
    def settles(self) -> bool:
        return self.status in (200, 201, 409)

    @property
    def code(self) -> str:
        return self.body if self.status == NO_ANSWER else str(json.loads(self.body).get("code"))


class Sighting(NamedTuple):
    """A lot's state, from a stream or a GET."""

    lot: str
    stream: str
    asked: float | None  # When the GET or the watch was sent; None for a later update.
    since: int
    seen: float
    version: int
    status: str
    price: int | None
    ask: int
    ends_at: str | None

    @staticmethod
    def of(state: Json, stream: str, asked: float | None, since: int, seen: float) -> "Sighting":
        shown = (state[name] for name in ("version", "status", "price", "ask", "ends_at"))
        return Sighting(state["lot"], stream, asked, since, seen, *shown)


class Note(NamedTuple):
    """Anything rarer: a notice, `stale`, `abandoned`, `still_waiting`, `current_again`, `owner`,
    `pause`, `pause_written` or `reconnect`; or what a page was told and showed.

    `unsent` and `stall` are the checker's own: a bid that it had no room for, and lateness.
    """

    what: str
    at: float
    lot: str = ""
    who: str = ""
    value: float = 0
    stream: str = ""  # The one that a notice came on.


class Delivery(NamedTuple):
    """One posting of a settlement to the accounts receiver."""

    at: float
    source: str
    shard: int
    token: int
    id: str
    key: str
    body: str
    status: int
    answer: str  # As it came, or why there was none.

    @property
    def confirmed(self) -> bool:
        return 200 <= self.status < 300

    @staticmethod
    def load(out: Path) -> list["Delivery"]:
        return [Delivery(*values) for values in _lines(out, DELIVERIES)]


class Recorder:
    """One process's share of the record."""

    def __init__(self, folder: Path, name: str) -> None:
        self._folder = folder
        self._name = name
        self._files: dict[str, TextIO] = {}

    def add(self, sale: str, entry: Attempt | Sighting | Note) -> None:
        if sale not in self._files:
            self._files[sale] = (self._folder / sale / f"{self._name}.jsonl").open("w")
        self._files[sale].write(json.dumps([type(entry).__name__, *entry]) + "\n")

    def close(self) -> None:
        for file in self._files.values():
            file.close()


@dataclass
class SaleRecord:
    """What was asked of one sale, what clients saw, and what staff could read afterwards."""

    terms: Json
    lots: dict[str, Json]
    histories: dict[str, list[Json]]
    states: dict[str, Json]
    settlements: dict[str, Json]
    bookings: list[Json]
    conflicts: list[Json] = field(default_factory=list)
    balances: list[Json] = field(default_factory=list)
    invoices: list[Json] = field(default_factory=list)
    attempts: list[Attempt] = field(default_factory=list)
    sightings: list[Sighting] = field(default_factory=list)
    notes: list[Note] = field(default_factory=list)

    @staticmethod
    def load(folder: Path) -> "SaleRecord":
        record = SaleRecord(**json.loads((folder / "final.json").read_text()))
        for kind, *values in _lines(folder, "*.jsonl"):
            if kind == "Attempt":
                record.attempts.append(Attempt(*values))
            elif kind == "Sighting":
                record.sightings.append(Sighting(*values))
            else:
                record.notes.append(Note(*values))
        record.attempts.sort(key=lambda attempt: attempt.sent)
        return record

    @property
    def pauses(self) -> list[Window]:
        return [(note.at, note.value) for note in self.notes if note.what == "pause"]

    def attempts_by_key(self) -> dict[tuple[str, str], list[Attempt]]:
        keys: dict[tuple[str, str], list[Attempt]] = {}
        for attempt in self.attempts:
            keys.setdefault((attempt.sender, attempt.key), []).append(attempt)
        return keys

    def pieces(self, lot: str) -> int:
        return int(self.lots[lot].get("quantity", 1))

    def close_of(self, lot: str) -> Json | None:
        return next((event for event in self.histories[lot] if event["type"] == "closed"), None)


def _lines(folder: Path, pattern: str) -> Iterator[list[Any]]:
    for path in sorted(folder.glob(pattern)):
        with path.open() as file:
            yield from map(json.loads, file)
