"""Just enough HTTP/1.1 and WebSocket for asyncio, since the standard library has neither."""

import asyncio
import base64
import json
import os
from collections.abc import AsyncIterator
from urllib.parse import urlsplit

from .record import NO_ANSWER, Json

PATIENCE_S = 5.0
BROKEN = (OSError, EOFError)
Connection = tuple[asyncio.StreamReader, asyncio.StreamWriter]

TEXT, CLOSE, PING, PONG = 1, 8, 9, 10


async def _connect(url: str) -> Connection:
    parts = urlsplit(url)
    secure = parts.scheme == "https"
    port = parts.port or (443 if secure else 80)
    return await asyncio.open_connection(parts.hostname, port, ssl=secure or None)


def _head(url: str, method: str, path: str, headers: dict[str, str]) -> bytes:
    lines = [f"{method} {path} HTTP/1.1", f"Host: {urlsplit(url).netloc}"]
    lines += [f"{name}: {value}" for name, value in headers.items()]
    return ("\r\n".join(lines) + "\r\n\r\n").encode()


async def _read_head(reader: asyncio.StreamReader) -> tuple[int, dict[str, str]]:
    first, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().lower().strip().split("\r\n")
    pairs = (line.partition(":") for line in lines)
    return int(first.split()[1]), {name: value.strip() for name, _, value in pairs}


async def _read_body(reader: asyncio.StreamReader, headers: dict[str, str]) -> bytes:
    if headers.get("transfer-encoding") != "chunked":
        return await reader.readexactly(int(headers.get("content-length", 0)))
    body = b""
    while size := int(await reader.readline(), 16):
        body += (await reader.readexactly(size + 2))[:-2]
    await reader.readline()
    return body


class Http:
    """A pool of connections to one server. It never sends a request twice by itself."""

    def __init__(self, url: str) -> None:
        self.url = url
        self._idle: list[Connection] = []

    async def call(
        self, method: str, path: str, token: str = "", body: object = None, key: str = ""
    ) -> tuple[int, str]:
        """Returns the status and body, or NO_ANSWER and the reason."""
        content = b"" if body is None else json.dumps(body).encode()
        headers = {"Content-Type": "application/json", "Content-Length": str(len(content))}
        if token:
            headers["Authorization"] = f"Bearer {token}"
        if key:
            headers["Idempotency-Key"] = key
        try:
            async with asyncio.timeout(PATIENCE_S):
                return await self._exchange(_head(self.url, method, path, headers) + content)
        except TimeoutError:
            return NO_ANSWER, "silence"
        except BROKEN:
            return NO_ANSWER, "connection_lost"

    async def _exchange(self, request: bytes) -> tuple[int, str]:
        while self._idle and self._idle[-1][0].at_eof():
            self._idle.pop()[1].close()
        reader, writer = self._idle.pop() if self._idle else await _connect(self.url)
        try:
            writer.write(request)
            status, headers = await _read_head(reader)
            body = await _read_body(reader, headers)
        except BaseException:
            writer.close()
            raise
        self._idle.append((reader, writer))
        return status, body.decode()


class WebSocket:
    def __init__(self, connection: Connection) -> None:
        self._reader, self._writer = connection

    @staticmethod
    async def open(url: str, path: str) -> "WebSocket":
        headers = {
            "Upgrade": "websocket",
            "Connection": "Upgrade",
            "Sec-WebSocket-Version": "13",
            "Sec-WebSocket-Key": base64.b64encode(os.urandom(16)).decode(),
        }
        async with asyncio.timeout(PATIENCE_S):
            reader, writer = await _connect(url)
            writer.write(_head(url, "GET", path, headers))
            status, _ = await _read_head(reader)
        if status != 101:
            writer.close()
            raise ConnectionError(f"the upgrade was answered with {status}")
        return WebSocket((reader, writer))

    def send(self, message: Json) -> None:
        self._frame(TEXT, json.dumps(message).encode())

    def _frame(self, opcode: int, payload: bytes) -> None:
        size = len(payload)
        length = bytes([0x80 | size]) if size < 126 else b"\xfe" + size.to_bytes(2, "big")
        mask = os.urandom(4)
        repeated = (mask * (size // 4 + 1))[:size]
        masked = int.from_bytes(payload, "big") ^ int.from_bytes(repeated, "big")
        if not self._writer.is_closing():
            self._writer.write(
                bytes([0x80 | opcode]) + length + mask + masked.to_bytes(size, "big")
            )

    async def messages(self) -> AsyncIterator[str]:
        text = b""
        while True:
            flags, size = await self._reader.readexactly(2)
            if size >= 126:
                size = int.from_bytes(
                    await self._reader.readexactly(2 if size == 126 else 8), "big"
                )
            payload = await self._reader.readexactly(size)
            opcode = flags & 0x0F
            if opcode == CLOSE:
                return
            if opcode == PING:
                self._frame(PONG, payload)
            elif opcode != PONG:
                text += payload
                if flags & 0x80:
                    yield text.decode()
                    text = b""

    def close(self) -> None:
        self._writer.transport.abort()
