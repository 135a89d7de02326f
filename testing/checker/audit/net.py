"""Just enough HTTP/1.1 and WebSocket for asyncio, since the standard library has neither."""

import asyncio
import base64
import json
import os
import socket
import ssl
import sys
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import contextmanager
from functools import cache
from time import monotonic
from typing import NamedTuple
from urllib.parse import urlsplit

from .record import NO_ANSWER, REFUSED, Json

PATIENCE_S = 5.0
PROBE_AFTER_S = 3
# A gateway closes a connection that has been idle for 75 s, and a request may cross that close.
REUSE_WITHIN_S = 75 - PATIENCE_S
BROKEN = (OSError, EOFError)
Connection = tuple[asyncio.StreamReader, asyncio.StreamWriter]
Written = Callable[[], None]

TEXT, BINARY, CLOSE, PING, PONG = 1, 2, 8, 9, 10


_trust = cache(ssl.create_default_context)


async def _connect(url: str) -> Connection:
    parts = urlsplit(url)
    secure = parts.scheme == "https"
    port = parts.port or (443 if secure else 80)
    return await asyncio.open_connection(parts.hostname, port, ssl=_trust() if secure else None)


@contextmanager
def _probing(writer: asyncio.StreamWriter) -> Iterator[None]:
    """A killed server's machine sends one reset, which may be lost. A keep-alive probe draws
    another, while a live server's machine acknowledges it, so that its silence stands."""
    link = writer.get_extra_info("socket")
    if sys.platform != "linux" or writer.is_closing():
        yield
        return
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, PROBE_AFTER_S)
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1)
    link.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, True)
    yield
    if not writer.is_closing():
        link.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, False)


def _write(writer: asyncio.StreamWriter, data: bytes, written: Written | None) -> None:
    """Calls `written` if the kernel takes all of the data at once."""
    writer.write(data)
    if written and not writer.transport.get_write_buffer_size():
        written()


def _head(url: str, method: str, path: str, headers: dict[str, str]) -> bytes:
    lines = [f"{method} {path} HTTP/1.1", f"Host: {urlsplit(url).netloc}"]
    lines += [f"{name}: {value}" for name, value in headers.items()]
    return ("\r\n".join(lines) + "\r\n\r\n").encode()


async def read_head(reader: asyncio.StreamReader) -> tuple[list[str], dict[str, str]]:
    """Returns the words of the first line, and the headers."""
    first, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
    pairs = (line.partition(":") for line in lines)
    return first.split(), {name.lower(): value.strip() for name, _, value in pairs}


async def read_body(reader: asyncio.StreamReader, headers: dict[str, str]) -> bytes:
    if headers.get("transfer-encoding") != "chunked":
        return await reader.readexactly(int(headers.get("content-length", 0)))
    body = b""
    while size := int(await reader.readline(), 16):
        body += (await reader.readexactly(size + 2))[:-2]
    await reader.readline()
    return body


class _Idle(NamedTuple):
    reader: asyncio.StreamReader
    writer: asyncio.StreamWriter
    last_sent: float


class Http:
    """A pool of connections to one server. It never sends a request twice by itself."""

    def __init__(self, url: str) -> None:
        self.url = url
        self._idle: list[_Idle] = []

    async def call(
        self,
        method: str,
        path: str,
        token: str = "",
        body: object = None,
        key: str = "",
        written: Written | None = None,
    ) -> tuple[int, str]:
        """Returns the status and body, or NO_ANSWER and the reason."""
        content = (
            body if isinstance(body, bytes) else b"" if body is None else json.dumps(body).encode()
        )
        headers = {"Content-Type": "application/json", "Content-Length": str(len(content))}
        if token:
            headers["Authorization"] = f"Bearer {token}"
        if key:
            headers["Idempotency-Key"] = key
        return await self.send(method, path, headers, content, written)

    async def send(
        self,
        method: str,
        path: str,
        headers: dict[str, str],
        content: bytes,
        written: Written | None = None,
    ) -> tuple[int, str]:
        try:
            async with asyncio.timeout(PATIENCE_S):
                return await self._exchange(
                    _head(self.url, method, path, headers) + content, written
                )
        except TimeoutError:
            return NO_ANSWER, "silence"
        except ConnectionRefusedError:
            return NO_ANSWER, REFUSED
        except BROKEN:
            return NO_ANSWER, "connection_lost"

    async def _take(self) -> Connection:
        while self._idle:
            reader, writer, last_sent = self._idle.pop()
            if not reader.at_eof() and monotonic() - last_sent < REUSE_WITHIN_S:
                return reader, writer
            writer.close()
        return await _connect(self.url)

    async def _exchange(self, request: bytes, written: Written | None) -> tuple[int, str]:
        reader, writer = await self._take()
        sent = monotonic()
        try:
            with _probing(writer):
                _write(writer, request, written)
                first, headers = await read_head(reader)
                body = await read_body(reader, headers)
        except BaseException:
            writer.close()
            raise
        self._idle.append(_Idle(reader, writer, sent))
        return int(first[1]), body.decode()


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
            first, _ = await read_head(reader)
        if first[1] != "101":
            writer.close()
            raise ConnectionError(f"the upgrade was answered with {first[1]}")
        return WebSocket((reader, writer))

    def send(self, message: Json, written: Written | None = None) -> None:
        self._frame(TEXT, json.dumps(message).encode(), written)

    def _frame(self, opcode: int, payload: bytes, written: Written | None = None) -> None:
        size = len(payload)
        length = bytes([0x80 | size]) if size < 126 else b"\xfe" + size.to_bytes(2, "big")
        mask = os.urandom(4)
        repeated = (mask * (size // 4 + 1))[:size]
        masked = int.from_bytes(payload, "big") ^ int.from_bytes(repeated, "big")
        if not self._writer.is_closing():
            frame = bytes([0x80 | opcode]) + length + mask + masked.to_bytes(size, "big")
            _write(self._writer, frame, written)

    async def messages(self) -> AsyncIterator[str | bytes]:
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
            elif opcode == BINARY:
                yield payload
            elif opcode != PONG:
                text += payload
                if flags & 0x80:
                    yield text.decode()
                    text = b""

    def close(self) -> None:
        self._writer.transport.abort()
