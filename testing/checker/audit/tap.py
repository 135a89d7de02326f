"""Stands between the ledgers and the accounts receiver, and writes down every delivery."""

import asyncio
import json
import re
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

from .net import BROKEN, Http, read_body, read_head
from .record import DELIVERIES, NO_ANSWER, Clock, Delivery


class Request(NamedTuple):
    source: str
    path: str
    headers: dict[str, str]
    body: str

    @property
    def fence(self) -> tuple[int, int]:
        shard, token = re.findall(r"\d+", self.headers["gavel-fence"])
        return int(shard), int(token)


class Tap:
    def __init__(self, out: Path, accounts: str, lose_replies_while: Path | None) -> None:
        out.mkdir(parents=True, exist_ok=True)
        self._file = (out / DELIVERIES).open("a", buffering=1)
        self._accounts = Http(accounts)
        self._lose_replies_while = lose_replies_while
        self._now = Clock().now
        # One at a time for each shard, so that the record has the receiver's order.
        self._turns: dict[int, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._undelivered: dict[int, dict[str, Request]] = defaultdict(dict)

    async def listen(self, host: str, port: int) -> None:
        await (await asyncio.start_server(self._serve, host, port, backlog=4096)).serve_forever()

    async def _serve(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        source = writer.get_extra_info("peername")[0]
        try:
            while True:
                first, headers = await read_head(reader)
                body = (await read_body(reader, headers)).decode()
                request = Request(source, first[1], headers, body)
                if first[0] == "POST":
                    status = await self.deliver(request)
                else:  # A recovered shard raises the receiver's fence, which books nothing.
                    status, _ = await self._send(first[0], request)
                losing = self._lose_replies_while and self._lose_replies_while.exists()
                if status == NO_ANSWER or losing:
                    return
                writer.write(f"HTTP/1.1 {status} Relayed\r\nContent-Length: 0\r\n\r\n".encode())
        except BROKEN:
            pass
        finally:
            writer.close()

    async def deliver(self, request: Request) -> int:
        """What an earlier owner failed to deliver follows the next owner's first success, as a
        slow network might bring it. Otherwise the receiver would rarely meet a low token."""
        shard, token = request.fence
        undelivered = self._undelivered[shard]
        async with self._turns[shard]:
            status = await self._forward(request)
            if status == NO_ANSWER:
                undelivered.setdefault(request.body, request)
            else:
                undelivered.pop(request.body, None)
                for late in [r for r in undelivered.values() if r.fence[1] < token]:
                    await self._forward(undelivered.pop(late.body))
        return status

    async def _send(self, method: str, request: Request) -> tuple[int, str]:
        headers = {name: value for name, value in request.headers.items() if name != "host"}
        return await self._accounts.send(method, request.path, headers, request.body.encode())

    async def _forward(self, request: Request) -> int:
        at = self._now()
        status, text = await self._send("POST", request)
        ids = (request.headers.get("webhook-id", ""), request.headers.get("idempotency-key", ""))
        delivery = Delivery(at, request.source, *request.fence, *ids, request.body, status, text)
        self._file.write(json.dumps(delivery) + "\n")
        return status
