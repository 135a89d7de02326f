"""The HTTP client, against a server on loopback."""

import asyncio
import socket
import sys
import unittest
from contextlib import suppress
from unittest.mock import patch

from audit.net import BROKEN, Http, read_head
from audit.record import NO_ANSWER

TCP_REPAIR = 19  # A socket that is closed in this mode tells its peer nothing.
HANG_S = 120


def can_vanish() -> bool:
    with socket.socket() as link, suppress(OSError):
        link.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, True)
        return True
    return False


class Pool(unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self) -> None:
        self.accepted: list[asyncio.StreamWriter] = []
        self.server = await asyncio.start_server(self.serve, "127.0.0.1", 0)
        self.http = Http(f"http://127.0.0.1:{self.server.sockets[0].getsockname()[1]}")
        self.enterContext(patch.multiple("audit.net", PROBE_AFTER_S=1, PATIENCE_S=HANG_S))

    async def asyncTearDown(self) -> None:
        self.server.close()
        for writer in self.accepted + [kept.writer for kept in self.http._idle]:
            writer.close()
        await asyncio.sleep(0.01)

    async def serve(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self.accepted.append(writer)
        with suppress(*BROKEN):
            while True:
                (_, path, _), _ = await read_head(reader)
                if path == "/answer":
                    writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")
                elif path == "/close":
                    writer.close()
                elif path == "/vanish":
                    link = writer.get_extra_info("socket")
                    # Acknowledged now, the request is not resent, so only a probe draws a reset.
                    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, True)
                    link.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, True)
                    writer.transport.abort()

    @unittest.skipUnless(sys.platform == "linux" and can_vanish(), "needs CAP_NET_ADMIN")
    async def test_a_dead_server_whose_reset_was_lost_is_a_lost_connection(self) -> None:
        self.assertEqual((NO_ANSWER, "connection_lost"), await self.http.call("GET", "/vanish"))

    async def test_a_live_server_that_says_nothing_is_still_silence(self) -> None:
        # Long enough for a probe. Running out of time is the expected result, at any speed.
        with patch("audit.net.PATIENCE_S", 2.5):
            self.assertEqual((NO_ANSWER, "silence"), await self.http.call("GET", "/ignore"))

    @unittest.skipUnless(sys.platform == "linux", "only Linux is probed")
    async def test_probes_begin_when_they_are_due_and_come_every_second(self) -> None:
        with patch("audit.net.PROBE_AFTER_S", 7):
            await self.http.call("GET", "/answer")
        link = self.http._idle[0].writer.get_extra_info("socket")
        self.assertEqual(7, link.getsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE))
        self.assertEqual(1, link.getsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL))

    async def test_an_idle_connection_is_not_probed(self) -> None:
        self.assertEqual((200, ""), await self.http.call("GET", "/answer"))
        link = self.http._idle[0].writer.get_extra_info("socket")
        self.assertFalse(link.getsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE))

    async def test_a_connection_is_reused_until_it_nears_the_idle_limit(self) -> None:
        for now, connections in (0, 1), (69.9, 1), (139.8, 1), (209.9, 2):
            with patch("audit.net.monotonic", return_value=now):
                self.assertEqual((200, ""), await self.http.call("GET", "/answer"))
            self.assertEqual(connections, len(self.accepted))

    async def test_a_request_lost_on_a_reused_connection_is_reported_and_not_repeated(self) -> None:
        await self.http.call("GET", "/answer")
        self.assertEqual((NO_ANSWER, "connection_lost"), await self.http.call("GET", "/close"))
        self.assertEqual(1, len(self.accepted))
