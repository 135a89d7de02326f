"""The servers that only pass states on. Each is sent the changes of Gavel's storm."""

import bisect
import socket
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass

import servers
from rig import (
    SECONDS_TO_SETTLE,
    Crowd,
    Rig,
    Screens,
    Server,
    connect,
    crowd,
    memory,
    under_test,
)

RATES = (2, 3, 4, 5, 6, 7, 8, 9, 10, 12, 14, 17, 20, 25, 30, 40, 60, 100, 200)
# Across a network even one burst of writes may overflow a queue.
RATES_APART = (1, 2, 3, 4, 5, 6, 8, 10, 14, 20, 30, 60, 200)
EVERY_CHANGE = 10**9
SECONDS_TO_DRAIN = 1
SECONDS_A_RATE = 4


@dataclass
class Trial:
    changes: list[int]
    size: int
    # On the monotonic clock.
    deadline: float


def nchan(rig: Rig, trial: Trial, workers: int) -> str:
    size = trial.size
    with (
        under_test(rig, servers.nchan(rig, workers)) as server,
        connect(rig.server_host, server.port) as line,
        crowd(rig, server, "plain", "/sub", "") as watchers,
    ):
        upgrade(line)

        def publish(version: int) -> None:
            head = b"\x81\xfe" + size.to_bytes(2, "big") + bytes(4)
            line.sendall(head + state(version, size))

        return f"nchan, workers {workers}: {sweep(rig, trial, server, watchers, publish)}"


def nats(rig: Rig, trial: Trial, workers: int) -> str:
    size, hello = trial.size, 'CONNECT {"verbose":false}\r\n'
    with (
        under_test(rig, servers.nats(rig, workers)) as server,
        connect(rig.server_host, server.port + 1) as line,
        crowd(rig, server, "nats", "/", hello + "SUB lot 1\r\nPING\r\n") as watchers,
    ):
        line.sendall(hello.encode())

        def publish(version: int) -> None:
            line.sendall(b"PUB lot %d\r\n%s\r\n" % (size, state(version, size)))

        return f"nats, GOMAXPROCS {workers}: {sweep(rig, trial, server, watchers, publish)}"


def floor(rig: Rig, trial: Trial, workers: int) -> str:
    """It has one thread. It always writes the newest version, so it can take every change."""
    with (
        under_test(rig, servers.floor(rig)) as server,
        connect(rig.server_host, server.port) as line,
        crowd(rig, server, "plain", "/", "watch") as watchers,
    ):
        upgrade(line)
        line.sendall(b"bytes %d\n" % trial.size)
        told = 1

        def publish(version: int) -> None:
            nonlocal told
            line.sendall(b"}" * (version - told))
            told = version
            with suppress(BlockingIOError):
                line.recv(1 << 20, socket.MSG_DONTWAIT)

        return f"floor: {sweep(rig, trial, server, watchers, publish, merges=True)}"


def sweep(
    rig: Rig,
    trial: Trial,
    server: Server,
    watchers: Crowd,
    publish: Callable[[int], None],
    merges: bool = False,
) -> str:
    """Raises the rate until the server is clearly past its best, and describes that best."""
    kb_each = watchers.join(rig.watchers, server)
    watchers.report(replay([0, 10**9], 1, 0, publish))
    time.sleep(SECONDS_TO_SETTLE - SECONDS_TO_DRAIN)
    screens: dict[int, Screens] = {}
    resident_kb: dict[int, int] = {}

    def attempt(rate: int) -> int:
        """Returns the best rate so far."""
        time.sleep(SECONDS_TO_DRAIN)
        first = 3 + len(screens) * len(trial.changes)
        dues = replay(trial.changes, first, 10**9 // rate, publish)
        screens[rate], resident_kb[rate] = watchers.report(dues), server.resident_kb()
        return min(screens, key=lambda rate: screens[rate].p99)

    cut_short = previous = 0
    for rate in RATES_APART if rig.apart else () if merges else RATES:
        best = attempt(rate)
        # One bad rate straight after the best may be chance.
        if previous != best and screens[rate].p99 > 1.5 * screens[best].p99:
            break
        if cut_short := time.monotonic() + SECONDS_A_RATE * (1 + merges) > trial.deadline:
            break
        previous = rate
    if merges:
        best = attempt(EVERY_CHANGE)
    tried = " ".join(f"{named(rate)}:{s.p99:.0f}" for rate, s in screens.items())
    return (
        f"{screens[best]} at rate {named(best)}{memory(kb_each, resident_kb[best])}; "
        f"p99 by rate {tried}{', then out of time' if cut_short else ''}"
    )


def named(rate: int) -> str:
    return "unlimited" if rate == EVERY_CHANGE else str(rate)


def replay(
    changes: list[int], first: int, interval: int, publish: Callable[[int], None]
) -> dict[int, int]:
    """Publishes the newest version whenever there is one and `interval` has passed."""
    start = time.time_ns() + 100_000_000
    published = allowed_at = 0
    while published < len(changes):
        allowed_at = max(allowed_at, changes[published])
        time.sleep(max(0, start + allowed_at - time.time_ns()) / 1e9)
        elapsed = max(allowed_at, time.time_ns() - start)
        published = bisect.bisect_right(changes, elapsed)
        publish(first + published - 1)
        allowed_at += interval
    return {first + i: start + due for i, due in enumerate(changes)}


def state(version: int, size: int) -> bytes:
    return (b'{"type":"lot","version":%d}' % version).ljust(size)


def upgrade(line: socket.socket) -> None:
    line.sendall(
        b"GET /pub HTTP/1.1\r\nHost: localhost\r\nUpgrade: websocket\r\n"
        b"Connection: Upgrade\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n"
        b"Sec-WebSocket-Version: 13\r\n\r\n"
    )
    line.recv(4096)
