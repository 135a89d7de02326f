"""Traffic beside the checker's, in sales of its own, which records and judges itself."""

import asyncio
import json
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from audit.net import Http
from audit.record import NO_ANSWER, Json, rfc3339

STEP = 10
TERMS = {
    "title": "A sideline",
    "currency": "GBP",
    "registration": "open",
    "soft_close_ms": 0,
    "increments": [{"from": 0, "step": STEP}],
}
UNDECIDED = (NO_ANSWER, 429, 503)
PATIENCE_S = 120


@dataclass
class Sideline:
    urls: list[str]
    token: str
    until: float
    sick: list[tuple[int, float, float]]  # A gateway's place, and two Unix times.
    out: Path

    def __post_init__(self) -> None:
        self._servers = [Http(url) for url in self.urls]

    def was_working(self, gateway: int, at: float, answer: str) -> bool:
        """From when a request was written until it can have been passed on."""
        is_sick = any(n == gateway and began - 1 < at < ended for n, began, ended in self.sick)
        return not is_sick and "lost its lease" not in answer

    async def copies(
        self, method: str, path: str, body: object, key: str = "", token: str = "", first: int = 0
    ) -> list[Json]:
        """Sends a request to each gateway in turn until one decides it."""
        copies: list[Json] = []
        while not copies or copies[-1]["status"] in UNDECIDED:
            if time.time() > self.until + PATIENCE_S:
                raise RuntimeError(f"{method} {path}: {copies[-1:]}")
            await asyncio.sleep(0.1 * bool(copies))
            copy: Json = {"gateway": (first + len(copies)) % len(self.urls), "written": None}
            copy["status"], copy["body"] = await self._servers[copy["gateway"]].call(
                method,
                path,
                token or self.token,
                body,
                key,
                lambda: copy.update(written=time.time()),
            )
            copies.append(copy | {"done": time.time()})
        return copies

    async def do(
        self, method: str, path: str, body: object = None, token: str = "", first: int = 0
    ) -> Any:
        last = (await self.copies(method, path, body, f"k{time.time_ns()}", token, first))[-1]
        if last["status"] >= 300:
            raise RuntimeError(f"{method} {path}: {last}")
        return json.loads(last["body"])

    async def token_of(self, bidder: str) -> str:
        return str((await self.do("POST", "/v1/tokens", {"bidder": bidder}))["token"])

    async def add_lots(self, sale: str, ends: dict[str, float | None]) -> None:
        lots = [
            {"lot": lot, "title": f"Lot {lot}", "opening": 100}
            | ({"ends_at": rfc3339(end)} if end else {})
            for lot, end in ends.items()
        ]
        await self.do("POST", f"{sale}/lots", lots)

    async def history(self, sale: str, lot: str) -> list[Json]:
        events: list[Json] = (await self.do("GET", f"{sale}/lots/{lot}/history?limit=1000"))[
            "events"
        ]
        return events

    def conclude(self, name: str, record: object, violations: list[str], summary: str) -> int:
        (self.out / f"{name}.json").write_text(json.dumps(record))
        print(*violations, sep="\n")
        print(
            f"{summary}; {len(violations)} violations {violations[0][:600] if violations else ''}"
        )
        return bool(violations)

    @staticmethod
    def parse(text: str) -> "Sideline":
        urls, token_file, until, sick, out = json.loads(text)
        return Sideline(urls, Path(token_file).read_text().strip(), until, sick, Path(out))
