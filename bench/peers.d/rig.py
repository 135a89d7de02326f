"""What every server is measured with: its cores, its watchers and its figures."""

import os
import signal
import socket
import subprocess
import time
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

HERE = Path(__file__).resolve().parent
ROOT = HERE.parent.parent

CPUS = sorted(os.sched_getaffinity(0))
LOOPBACK, EVERY_ADDRESS = "127.0.0.1", "0.0.0.0"

# Between the last watcher joining and the first change.
SECONDS_TO_SETTLE = 3


@dataclass
class Rig:
    work: Path
    tools: Path
    launcher: Path
    secrets: Path
    # Whether the servers under test have a machine of their own.
    apart: bool
    server_host: str
    ledger_host: str
    port: int
    watchers: int

    @property
    def ledgers(self) -> list[str]:
        return [f"{self.ledger_host}:{self.port + 10 + i}" for i in range(3)]

    @property
    def watcher_cpus(self) -> list[int]:
        return CPUS[:3] if self.apart else CPUS[4:7]

    @property
    def other_cpus(self) -> list[int]:
        return CPUS[3:] if self.apart else CPUS[7:]


@dataclass
class Server:
    port: int
    command: list[object]
    # Set while it runs on this machine.
    process: subprocess.Popen[str] | None = None

    def resident_kb(self) -> int:
        """Zero for a server on another machine."""
        if not self.process:
            return 0
        pages = int(Path(f"/proc/{self.process.pid}/statm").read_text().split()[1])
        return pages * os.sysconf("SC_PAGE_SIZE") // 1024


@dataclass
class Screens:
    p50: float
    p99: float
    worst: float
    message_bytes: int

    def __str__(self) -> str:
        return f"p99 {self.p99:.0f} ms (p50 {self.p50:.0f}, worst {self.worst:.0f})"


@contextmanager
def running(cpus: list[int], *command: object, **options: Any) -> Iterator[subprocess.Popen[str]]:
    pinned = ["taskset", "-c", ",".join(map(str, cpus)), *map(str, command)]
    with subprocess.Popen(pinned, text=True, start_new_session=True, **options) as process:
        try:
            yield process
        finally:
            # The whole group, for nginx's workers.
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)


@contextmanager
def logged(rig: Rig, cpus: list[int], server: Server) -> Iterator[Server]:
    """Runs a server, and shows the end of its output if it fails."""
    path = rig.work / f"{server.port}.log"
    with (
        open(path, "w") as log,
        running(cpus, *server.command, stdout=log, stderr=log) as server.process,
    ):
        try:
            yield server
        finally:
            if server.process.poll():
                print(path.read_text()[-2000:])


def under_test(rig: Rig, server: Server) -> AbstractContextManager[Server]:
    # It keeps off the first and last cores, which tend to take a disk's interrupts.
    return nullcontext(server) if rig.apart else logged(rig, CPUS[2:3], server)


def connect(host: str, port: int) -> socket.socket:
    """Waits for a server to listen."""
    deadline = time.monotonic() + 60
    while time.monotonic() < deadline:
        try:
            line = socket.create_connection((host, port))
            line.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            return line
        except ConnectionRefusedError:
            time.sleep(0.05)
    raise SystemExit(f"peers: nothing listens on {host}:{port}")


def memory(kb_each: float, resident_kb: int) -> str:
    if not resident_kb:
        return ""
    return f"; {kb_each:.1f} KB a connection, {resident_kb // 1024} MB"


class Crowd:
    """Talks to watchers.c."""

    def __init__(self, process: subprocess.Popen[str]) -> None:
        self.process = process

    def join(self, count: int, server: Server) -> float:
        """Returns the server's KB for each connection after the first fifth."""
        resident = []
        for step in (count // 5, count):
            self.ask(f"join {step}")
            time.sleep(0.3)
            resident.append(server.resident_kb())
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
def crowd(rig: Rig, server: Server, dialect: str, path: str, subscription: str) -> Iterator[Crowd]:
    where = (rig.server_host, server.port, path)
    command = (rig.tools / "watchers", dialect, *where, subscription)
    pipe = subprocess.PIPE
    with running(rig.watcher_cpus, *command, stdin=pipe, stdout=pipe) as process:
        yield Crowd(process)
        process.communicate()
