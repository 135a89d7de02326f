"""Pinned processes, and what the driver measures of them."""

import json
import os
import subprocess
import time
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

BIDDERS = 2000
SECONDS = 3
HIGHEST_RATE = 2_000_000


@dataclass(frozen=True)
class Load:
    protocol: str
    sales: int = 1
    burst: int = 1


@dataclass(frozen=True)
class Result:
    answered: int
    failed: int
    p50: float
    p99: float
    driver_load: float
    replica_seconds: float
    gateway_seconds: float
    replica_thread_load: float
    gateway_thread_load: float


def next_rate(rate: int) -> int:
    return int(round(rate * 1.2, -2))


def cpu_seconds(task: Path) -> float:
    try:
        fields = (task / "stat").read_text().rpartition(")")[2].split()
    except (FileNotFoundError, ProcessLookupError):
        return 0  # The thread has ended.
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


class Rig:
    def __init__(self, first_core: int, port: int, skipped_rates: int, stack: ExitStack) -> None:
        self.port = port
        self.driver_env: dict[str, str] = {}
        # Pipelined bids so far, of which none is a retry.
        self.stored = 0
        self._first_core = first_core
        self._skipped_rates = skipped_rates
        self._stack = stack
        self._children: dict[str, subprocess.Popen[bytes]] = {}
        self._commands: dict[str, list[str]] = {}

    def spawn(self, name: str, pair: int, *words: object) -> None:
        """Pairs 0 to 2 are the replicas' cores, 3 the gateway's, and 4 the driver's one."""
        self._commands[name] = self._pinned(pair, *words)
        self._start(name)

    def _start(self, name: str) -> None:
        log = self._stack.enter_context(open(f"{name}.log", "a"))
        child = subprocess.Popen(self._commands[name], stdout=log, stderr=log)
        self._stack.callback(child.wait)
        self._stack.callback(child.kill)
        self._children[name] = child

    def kill_and_restart(self, prefix: str) -> None:
        names = [name for name in self._children if name.startswith(prefix)]
        for name in names:
            self._children[name].kill()
        for name in names:
            self._children[name].wait()
            self._start(name)

    def _processes(self, prefix: str) -> list[Path]:
        children = self._children.items()
        return [Path(f"/proc/{child.pid}") for name, child in children if name.startswith(prefix)]

    def pid(self, name: str) -> int:
        return self._children[name].pid

    def cpu_seconds(self, prefix: str) -> float:
        return sum(map(cpu_seconds, self._processes(prefix)))

    def _thread_seconds(self, prefix: str) -> dict[Path, float]:
        threads = (thread for it in self._processes(prefix) for thread in it.glob("task/*"))
        return {thread: cpu_seconds(thread) for thread in threads}

    def _busiest(self, prefix: str, before: dict[Path, float]) -> float:
        now = self._thread_seconds(prefix)
        return max((now[thread] - before.get(thread, 0) for thread in now), default=0) / SECONDS

    def megabytes(self) -> int:
        """The resident memory of the largest replica."""
        pages = max(int((it / "statm").read_text().split()[1]) for it in self._processes("replica"))
        return pages * os.sysconf("SC_PAGE_SIZE") >> 20

    def bytes_written(self) -> int:
        """To the disk, by the average replica."""
        return (
            sum(int((it / "io").read_text().split()[11]) for it in self._processes("replica")) // 3
        )

    def drive(self, load: Load, rate: int) -> Result:
        sale = "hot" if load.sales == 1 else "many"
        winning, retries = (0.05, 0.333) if load.burst == 1 else (1, 0)
        words = [load.protocol, self.port, "tokens", sale, load.sales, BIDDERS, rate, SECONDS]
        command = self._pinned(4, "./driver", *words, load.burst, winning, retries)
        env = os.environ | self.driver_env
        with subprocess.Popen(command, stdout=subprocess.PIPE, env=env) as driver:
            assert driver.stdout
            driver.stdout.readline()
            threads = self._thread_seconds("")
            replicas, gateway = self.cpu_seconds("replica"), self.cpu_seconds("gateway")
            line = driver.stdout.readline()
            if not line:
                raise SystemExit(subprocess.getoutput("tail -n 4 *.log"))
            got = Result(
                **json.loads(line),
                replica_seconds=self.cpu_seconds("replica") - replicas,
                gateway_seconds=self.cpu_seconds("gateway") - gateway,
                replica_thread_load=self._busiest("replica", threads),
                gateway_thread_load=self._busiest("gateway", threads),
            )
        self.stored += got.answered if load.burst > 1 else 0
        return got

    def cost(self, load: Load, rate: int) -> str:
        got = self.drive(load, rate)
        scale = 1e6 / max(1, got.answered)
        return (
            f"p99 {got.p99} ms, {got.failed} failed; us a bid: "
            f"replicas {got.replica_seconds * scale:.1f}, gateway {got.gateway_seconds * scale:.1f}"
        )

    def capacity(self, load: Load, rate: int) -> str:
        """One miss may be a hiccup, so it takes two in a row, or a collapse."""
        best = misses = 0
        full = False
        beyond = ""
        for _ in range(self._skipped_rates):
            rate = next_rate(rate)
        while misses < 2 and rate <= HIGHEST_RATE:
            got = self.drive(load, rate)
            if got.p99 > 100 or got.failed:
                misses += 2 if got.p50 > 200 else 1
                beyond = beyond or (
                    f"; at {rate}, p99 {got.p99} ms, {got.failed} failed, busiest threads: "
                    f"replica {got.replica_thread_load:.0%}, gateway {got.gateway_thread_load:.0%}"
                )
            else:
                best, misses, full, beyond = rate, 0, got.driver_load > 0.9, ""
            rate = next_rate(rate)
        time.sleep(4)
        return f"{best} bids/s" + (", with the driver full" if full else "") + beyond

    def _pinned(self, pair: int, *words: object) -> list[str]:
        first = self._first_core + 2 * pair
        cores = f"{first},{first + 1}" if pair < 4 else str(first)
        return ["taskset", "-c", cores, *map(str, words)]
