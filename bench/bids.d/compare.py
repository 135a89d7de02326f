"""Gives Gavel and Valkey the same bids. See README.md."""

import argparse
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, chdir
from pathlib import Path
from tempfile import TemporaryDirectory

import systems
from rig import Load, Rig

HERE = Path(__file__).resolve().parent
EVENING = 6667
FILLING = 100_000


def measure(rig: Rig, single: str, stream: str, ladders: str) -> Iterator[tuple[str, str]]:
    yield "first storm", rig.cost(Load(single), EVENING)
    yield "storm", rig.cost(Load(single), EVENING)
    yield "pipelined", rig.cost(Load(stream, burst=32), 30_000)
    if ladders == "all":
        yield "hot lot, pipelined", rig.capacity(Load(stream, burst=32), 30_000)
    if ladders != "none":
        yield f"hot lot, {stream}", rig.capacity(Load(stream), 12_000)
    if ladders == "all":
        yield f"40 sales, {stream}", rig.capacity(Load(stream, sales=40), 12_000)
        if single != stream:
            yield f"hot lot, {single}", rig.capacity(Load(single), 8_000)
    yield "warm, pipelined", rig.cost(Load(stream, burst=32), 30_000)
    yield "warm storm", rig.cost(Load(single), EVENING)
    before = rig.cpu_seconds("replica")
    time.sleep(3)
    idle = (rig.cpu_seconds("replica") - before) / 3 / 3
    yield "a replica afterwards", f"{idle:.1%} of a core, {rig.megabytes()} MB"


def grow(rig: Rig, bids: int) -> Iterator[tuple[str, str]]:
    pipelined = Load("ws", burst=32)

    def fill(until: int) -> str:
        stored, written = rig.stored, rig.bytes_written()
        while rig.stored < until:
            rig.drive(pipelined, FILLING)
        each = (rig.bytes_written() - written) // max(1, rig.stored - stored)
        return f"{rig.stored} bids, {each} bytes written for each, {rig.megabytes()} MB"

    def capacity() -> str:
        for _ in range(2):
            rig.drive(pipelined, 60_000)
        return rig.capacity(pipelined, 30_000)

    yield "fresh", capacity()
    yield "filled", fill(bids)
    began = time.monotonic()
    rig.kill_and_restart("replica")
    systems.call(rig.port, "GET", "/v1/sales/hot-00/lots/1")
    yield "restart", f"{time.monotonic() - began:.1f} s"
    yield "first storm then", rig.cost(Load("ws"), EVENING)
    yield "capacity then", capacity()
    yield "filled further", fill(rig.stored + bids // 5)


def soak(rig: Rig, minutes: int) -> Iterator[tuple[str, str]]:
    loads = (Load("ws", sales=40), EVENING), (Load("ws", burst=32), 20_000)
    began = time.monotonic()
    for minute in range(1, minutes + 1):
        answered = failed = most = 0
        systems.open_sale(rig.port, f"later-{minute}", 30_000)
        while time.monotonic() - began < 60 * minute:
            for load, rate in loads:
                got = rig.drive(load, rate)
                answered, failed = answered + got.answered, failed + got.failed
                most = max(most, rig.megabytes())
        yield f"minute {minute}", f"{most} MB, {answered} answered, {failed} failed"


def main() -> None:
    parser = argparse.ArgumentParser(prog="bench/bids", description=__doc__)
    parser.add_argument("systems", nargs="+", choices=["gavel", "valkey"])
    parser.add_argument("--gavel", type=Path, default=HERE.parent.parent / "gavel")
    parser.add_argument("--valkey", type=Path, help="the folder that holds valkey-server")
    parser.add_argument("--first-core", type=int, default=0)
    parser.add_argument("--port", type=int, default=10_000)
    kinds = parser.add_mutually_exclusive_group()
    kinds.add_argument("--brief", dest="ladders", action="store_const", const="none", default="all")
    kinds.add_argument("--one-lot", dest="ladders", action="store_const", const="one")
    kinds.add_argument("--stored", type=int, metavar="BIDS", help="restart Gavel with this many")
    kinds.add_argument("--soak", type=int, metavar="MINUTES", help="follow a replica's memory")
    parser.add_argument("--skip", type=int, default=0, help="how many of the lowest rates")
    given = parser.parse_args()
    if (given.stored or given.soak) and "valkey" in given.systems:
        parser.error("--stored and --soak are only for gavel")
    launcher = given.gavel.resolve()
    valkey = str(given.valkey.resolve()) if given.valkey else ""
    for system in given.systems:
        with ExitStack() as stack:
            stack.enter_context(chdir(stack.enter_context(TemporaryDirectory())))
            witness = stack.enter_context(TemporaryDirectory(dir="/dev/shm"))
            subprocess.run(["cc", "-O2", "-o", "driver", HERE / "driver.c"], check=True)
            rig = Rig(given.first_core, given.port, given.skip, stack)
            if system == "gavel":
                ready, protocols = systems.gavel(rig, launcher, witness), ("http", "ws")
            else:
                ready, protocols = systems.valkey(rig, valkey), ("resp", "resp")
            print(f"{system} ready: {ready:.1f} s, {rig.megabytes()} MB a replica")
            if given.stored:
                lines = grow(rig, given.stored)
            elif given.soak:
                lines = soak(rig, given.soak)
            else:
                lines = measure(rig, *protocols, given.ladders)
            for what, figure in lines:
                print(f"{system} {what}: {figure}")


main()
