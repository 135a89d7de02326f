"""One bidder who bids under new keys, on streams and over HTTP, as fast as answers come.

The bids go to a lot of the flood's own in each sale, so they share its log but not its histories.
"""

import asyncio
import contextlib
import itertools
import json
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from multiprocessing import get_context

from audit.net import BROKEN, Http, WebSocket
from audit.record import Json, rfc3339

LOT = "flooded"
PROCESSES = 6
STREAM_WINDOW = 5000
HTTP_CONNECTIONS = 20


class _Flooder:
    def __init__(self, token: str, sales: list[str], index: int) -> None:
        self.answers: Counter[int] = Counter()
        self._token = token
        self._bids = ((f"f{index}-{n}", sales[n % len(sales)]) for n in itertools.count())

    async def on_a_stream(self, url: str) -> None:
        socket = await WebSocket.open(url, "/v1/stream")

        def bid() -> None:
            key, sale = next(self._bids)
            socket.send({"type": "bid", "sale": sale, "lot": LOT, "key": key, "amount": 1})

        with contextlib.closing(socket), contextlib.suppress(*BROKEN):
            socket.send({"type": "auth", "token": self._token})
            for _ in range(STREAM_WINDOW):
                bid()
            async for text in socket.messages():
                if status := json.loads(text).get("status"):
                    self.answers[status] += 1
                    bid()

    async def over_http(self, url: str) -> None:
        http = Http(url)
        for key, sale in self._bids:
            path = f"/v1/sales/{sale}/lots/{LOT}/bids"
            status, _ = await http.call("POST", path, self._token, {"amount": 1}, key)
            self.answers[status] += 1

    async def run(self, urls: list[str], until: float) -> Counter[int]:
        lines = [self.on_a_stream(url) for url in urls]
        lines += [self.over_http(url) for url in urls for _ in range(HTTP_CONNECTIONS)]
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(asyncio.gather(*lines), until - time.monotonic())
        return self.answers


def _share(urls: list[str], token: str, sales: list[str], until: float, index: int) -> Counter[int]:
    return asyncio.run(_Flooder(token, sales, index).run(urls, until))


async def _prepare(url: str, staff_token: str, sales: list[str]) -> str:
    """Returns the bidder's token."""

    async def post(path: str, body: object) -> Json:
        status, text = await Http(url).call("POST", path, staff_token, body)
        if status not in (200, 201):
            raise RuntimeError(f"POST {path}: {status} {text}")
        answer: Json = json.loads(text)
        return answer

    spec = {"lot": LOT, "title": LOT, "opening": 100, "ends_at": rfc3339(time.time() + 86_400)}
    for sale in sales:
        await post(f"/v1/sales/{sale}/lots", [spec])
    return str((await post("/v1/tokens", {"bidder": "flood"}))["token"])


def flood(urls: list[str], staff_token: str, sales: list[str], seconds: float) -> str:
    """Says how the bids were answered."""
    until = time.monotonic() + seconds
    token = asyncio.run(_prepare(urls[0], staff_token, sales))
    with ProcessPoolExecutor(PROCESSES, get_context("spawn")) as pool:
        shares = pool.map(partial(_share, urls, token, sales, until), range(PROCESSES))
        answers = sum(shares, Counter[int]())
    if not answers[409]:
        raise RuntimeError(f"none of the flood's bids was decided: {dict(answers)}")
    return f"answers by status: {dict(answers)}"
