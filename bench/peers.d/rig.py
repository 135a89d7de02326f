"""What every server is measured with: its core, its watchers and its figures."""

import os
import socket
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

HERE = Path(__file__).resolve().parent
ROOT = HERE.parent.parent

# The server keeps off the first and last cores, which tend to take a disk's interrupts.
CPUS = sorted(os.sched_getaffinity(0))
SERVER_CPUS, WATCHER_CPUS, OTHER_CPUS = CPUS[2:3], CPUS[4:7], CPUS[7:]


@dataclass
class Rig:
    work: Path
    port: int
    watchers: int


@dataclass
class Screens:
    p50: float
    p99: float
    worst: float
    message_bytes: int

    def __str__(self) -> str:
        return f"p99 {self.p99:.0f} ms (p50 {self.p50:.0f}, worst {self.worst:.0f})"


@contextmanager
def running(
    cpus: list[int], *command: object, **options: Any
) -> Iterator[subprocess.Popen[str]]:
    pinned = ["taskset", "-c", ",".join(map(str, cpus)), *map(str, command)]
    with subprocess.Popen(pinned, text=True, **options) as process:
        try:
            yield process
        finally:
            process.kill()


def connect(server: subprocess.Popen[str], port: int) -> socket.socket:
    """Waits for the server to listen."""
    deadline = time.monotonic() + 60
    while server.poll() is None and time.monotonic() < deadline:
        try:
            line = socket.create_connection(("127.0.0.1", port))
            line.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            return line
        except ConnectionRefusedError:
            time.sleep(0.05)
    raise SystemExit(f"peers: this did not start: {server.args!r}")


def resident_kb(server: subprocess.Popen[str]) -> int:
    pages = int(Path(f"/proc/{server.pid}/statm").read_text().split()[1])
    return pages * os.sysconf("SC_PAGE_SIZE") // 1024


class Crowd:
    """Talks to watchers.c."""

    def __init__(self, process: subprocess.Popen[str]) -> None:
        self.process = process

    def join(self, count: int, server: subprocess.Popen[str]) -> float:
        """Returns the server's KB for each connection after the first fifth."""
        resident = []
        for step in (count // 5, count):
            self.ask(f"join {step}")
            time.sleep(0.3)
            resident.append(resident_kb(server))
        return (resident[1] - resident[0]) / (count - count // 5)

    def report(self, dues: dict[int, int]) -> Screens:
        """Takes the wall-clock nanosecond at which each version was due."""
        lines = [f"due {version} {dues[version]}\n" for version in sorted(dues)]
        p50, p99, worst, size = self.ask("".join(lines) + "report").split()
        return Screens(float(p50), float(p99), float(worst), int(size))

    def ask(self, line: str) -> str:
        assert self.process.stdin and self.process.stdout
        print(line, file=self.process.stdin, flush=True)
        answer: str = self.process.stdout.readline()
        if not answer:
            raise SystemExit("peers: the watchers stopped")
        return answer


@contextmanager
def crowd(rig: Rig, dialect: str, path: str, subscription: str) -> Iterator[Crowd]:
    command = (rig.work / "watchers", dialect, rig.port, path, subscription)
    pipe = subprocess.PIPE
    with running(WATCHER_CPUS, *command, stdin=pipe, stdout=pipe) as process:
        yield Crowd(process)
