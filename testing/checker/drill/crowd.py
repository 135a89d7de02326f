"""A crowd of pages that joins one sale, and must hear of a pause and of the ends that it moves.

Most join at the first broadcaster, which must ask them to move. Half know the message `clocks`.
"""

import asyncio
import json
import time
import uuid
from collections.abc import Iterator

from audit.net import BROKEN, Http, WebSocket
from audit.page import clocks, varints
from audit.record import Json, millis, rfc3339

LOTS = [str(number) for number in range(1, 9)]
# The first lot ends within 20 s of the first pause. The others are far off.
FIRST_END_S, SPACING_S = 10, 600
PAUSE_S = 3
HEARD_MS = 2000
DIALS_AT_ONCE = 50
AT_A_GATEWAY = 5  # One page in so many.
State = tuple[int, int, bool]  # A lot's version, its end, and whether it is paused.


def _is_paused(message: Json) -> bool:
    return bool(message.get("paused_at"))


def _state(lot: Json) -> State:
    return lot["version"], millis(lot["ends_at"]), _is_paused(lot)


class _Page:
    def __init__(self, sale: str, knows_clocks: bool) -> None:
        self.shown: dict[str, list[tuple[float, State]]] = {lot: [] for lot in LOTS}
        self.moves = 0
        self._sale = sale
        self._path = "/v1/stream?one_house" + "&clocks" * knows_clocks

    async def join(self, url: str) -> WebSocket:
        socket = await WebSocket.open(url, self._path)
        versions = [shown[-1][1][0] if shown else 0 for shown in self.shown.values()]
        socket.send({"type": "join", "sale": self._sale, "lots": LOTS, "versions": versions})
        return socket

    async def listen(self, socket: WebSocket) -> None:
        """Returns if the stream is closed on it."""
        refs: dict[int, Json] = {}
        try:
            async for data in socket.messages():
                if isinstance(data, bytes):
                    if numbers := list(varints(data))[1:]:
                        base = refs[numbers[0]]
                        self._show(base["lot"], (numbers[1], numbers[5], _is_paused(base)))
                elif (message := json.loads(data))["type"] == "lot":
                    refs[message["ref"]] = message
                    self._show(message["lot"], _state(message))
                elif message["type"] == "clocks":
                    for lot, base_version, version, end in clocks(message):
                        if self.shown[lot][-1][1][0] == base_version:
                            self._show(lot, (version, end, _is_paused(message)))
                        else:
                            socket.send({"type": "watch", "sale": self._sale, "lot": lot})
                elif message["type"] == "move":
                    heir = await self.join(message["to"])
                    socket.close()
                    self.moves += 1
                    return await self.listen(heir)
        except BROKEN:
            pass
        finally:
            socket.close()

    def _show(self, lot: str, state: State) -> None:
        self.shown[lot].append((time.time(), state))

    def heard_at(self, states: dict[str, State]) -> float:
        return max(
            next((at for at, shown in self.shown[lot] if shown == state), float("inf"))
            for lot, state in states.items()
        )

    def steps_back(self) -> Iterator[str]:
        for lot, shown in self.shown.items():
            for (_, before), (_, after) in zip(shown, shown[1:]):
                if after[0] < before[0] or after[1] < before[1]:
                    yield f"lot {lot} was shown as {before}, and then {after}"


async def _run(
    gateway: str, broadcaster: str, token: str, size: int, pauses: list[float]
) -> tuple[list[str], list[str]]:
    sale, http = f"crowd-{uuid.uuid4().hex[:8]}", Http(gateway)

    async def staff(method: str, path: str, body: object = None) -> Json:
        status, text = await http.call(method, f"/v1/sales/{sale}{path}", token, body)
        if status not in (200, 201):
            raise RuntimeError(f"{method} {path}: {status} {text}")
        answer: Json = json.loads(text)
        return answer

    async def join(number: int) -> None:
        async with dials:
            socket = await pages[number].join(broadcaster if number % AT_A_GATEWAY else gateway)
        listening.append(asyncio.create_task(pages[number].listen(socket)))

    ends = (pauses[0] + FIRST_END_S + SPACING_S * place for place in range(len(LOTS)))
    specs = [{"lot": n, "title": n, "ends_at": rfc3339(end)} for n, end in zip(LOTS, ends)]
    await staff("PUT", "", {"title": "A crowd", "currency": "GBP", "kind": "timed"})
    await staff("POST", "/lots", [spec | {"opening": 100} for spec in specs])
    pages = [_Page(sale, knows_clocks=number % 2 == 0) for number in range(size)]
    dials = asyncio.Semaphore(DIALS_AT_ONCE)
    listening: list[asyncio.Task[None]] = []
    await asyncio.gather(*map(join, range(size)))
    changes = []
    for begins in pauses:
        for what, at in ("pause", begins), ("resume", begins + PAUSE_S):
            await asyncio.sleep(at - time.time())
            sent = time.time()
            await staff("POST", f"/{what}", {})
            states = {lot: _state(await staff("GET", f"/lots/{lot}")) for lot in LOTS}
            changes.append((what, sent, states))
    await asyncio.sleep(PAUSE_S)
    waits = [
        (what, sorted((page.heard_at(states) - sent) * 1000 for page in pages))
        for what, sent, states in changes
    ]
    said = [f"a {what} after {ms[size // 2]:.0f} ms, at most {ms[-1]:.0f}" for what, ms in waits]
    said.append(f"{(moves := sum(page.moves for page in pages))} moves")
    missed = [step for page in pages for step in page.steps_back()][:1]
    missed += [f"a {what} took over {HEARD_MS} ms" for what, ms in waits if ms[-1] > HEARD_MS]
    missed += [] if moves else ["no page was asked to move"]
    if lost := sum(task.done() for task in listening):
        missed.append(f"{lost} streams were closed")
    return said, missed


def crowd(gateway: str, broadcaster: str, token: str, size: int, pauses: list[float]) -> str:
    """`pauses` are Unix times. Says when the pages heard, and raises if that was wrong or late."""
    said, missed = asyncio.run(_run(gateway, broadcaster, token, size, pauses))
    report = "; ".join([f"{size} pages heard", *said, *missed])
    if missed:
        raise RuntimeError(report)
    return report
