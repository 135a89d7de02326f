"""Times an idle cluster's CPU, and its first bids after a ledger freezes or dies."""

import argparse
import json
import os
import random
import signal
import time
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, chdir, suppress
from pathlib import Path
from tempfile import TemporaryDirectory

import systems
from rig import Rig

LEDGERS = ["replica0", "replica1", "replica2"]
SALES = [f"many-{n:02}" for n in range(40)]


def usage(rig: Rig, names: list[str]) -> Counter[str]:
    total: Counter[str] = Counter()
    for name in names:
        for thread in Path(f"/proc/{rig.pid(name)}/task").iterdir():
            with suppress(FileNotFoundError, ProcessLookupError):
                nanos, _, wakes = map(int, (thread / "schedstat").read_text().split())
                compiles = "Compiler" in (thread / "comm").read_text()
                total.update(nanos=nanos, wakes=wakes, compiling=nanos * compiles)
    return total


def idle(rig: Rig, seconds: float) -> None:
    roles = {"a ledger": LEDGERS, "the gateway": ["gateway"]}
    before = {role: usage(rig, names) for role, names in roles.items()}
    time.sleep(seconds)
    for role, names in roles.items():
        used, span = usage(rig, names) - before[role], seconds * len(names)
        print(
            f"{role}: {used['nanos'] / 1e9 / span:.2%} of a core, "
            f"{used['compiling'] / 1e9 / span:.2%} compiling, {used['wakes'] / span:.0f} wakes/s"
        )


def first_bids(port: int, lot: int) -> float:
    """Bids once in each sale, and returns the seconds until all have their receipts."""
    tokens = Path("tokens").read_text().split()
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def bid(sale: str, token: str) -> None:
        url = f"http://127.0.0.1:{port}/v1/sales/{sale}/lots/{lot}/bids"
        headers = {"Authorization": f"Bearer {token}", "Idempotency-Key": f"first-{lot}"}
        body = json.dumps({"amount": 1000}).encode()
        opener.open(urllib.request.Request(url, body, headers), timeout=10).close()

    began = time.monotonic()
    with ThreadPoolExecutor(len(SALES)) as pool:
        list(pool.map(bid, SALES, tokens))
    return time.monotonic() - began


def main() -> None:
    parser = argparse.ArgumentParser(prog="bench/idle", description=__doc__)
    parser.add_argument("--gavel", type=Path, default=Path(__file__).parents[2] / "gavel")
    parser.add_argument("--first-core", type=int, default=0)
    parser.add_argument("--port", type=int, default=10_000)
    parser.add_argument("--settle", type=float, default=60, help="seconds before measuring")
    parser.add_argument("--seconds", type=float, default=20)
    given = parser.parse_args()
    launcher = given.gavel.resolve()
    with ExitStack() as stack:
        stack.enter_context(chdir(stack.enter_context(TemporaryDirectory())))
        witness = stack.enter_context(TemporaryDirectory(dir="/dev/shm"))
        rig = Rig(given.first_core, given.port, 0, stack)
        systems.gavel(rig, launcher, witness)
        time.sleep(given.settle)
        idle(rig, given.seconds)
        os.kill(rig.pid("replica1"), signal.SIGSTOP)
        print(f"first bids, a ledger frozen: {first_bids(given.port, 1) * 1000:.0f} ms")
        os.kill(rig.pid("replica1"), signal.SIGCONT)
        time.sleep(3 + random.random())
        os.kill(rig.pid("replica2"), signal.SIGKILL)
        print(f"first bids, a ledger killed: {first_bids(given.port, 2) * 1000:.0f} ms")


main()
