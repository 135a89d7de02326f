"""A bare write loop on each gateway's machine, with a bare reader on a watchers' machine."""

import argparse
import json
import statistics
import subprocess
import time
from collections import Counter
from itertools import accumulate
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import counters
from barrier import Barrier
from layout import FLOOR_PORT
from machine import Machine

STORM_SECONDS = 3


def percentile(counts: Counter[int], share: float) -> int:
    times = sorted(counts)
    below = accumulate(counts[ms] for ms in times)
    return next(ms for ms, count in zip(times, below) if count >= share * counts.total())


def pooled(pairs: list[Any]) -> dict[str, Any]:
    waits = [Counter(dict(pair["waits"])) for pair in pairs]
    all = sum(waits, Counter[int]())
    each = sorted(percentile(pair, 0.99) for pair in waits)
    return {
        "p50_ms": percentile(all, 0.5),
        "p99_ms": percentile(all, 0.99),
        "pairs_p99_ms": [each[0], statistics.median(each), each[-1]],
        "writes_per_s": statistics.median(pair["writes_per_s"] for pair in pairs),
    }


def floor(machine: Machine, barrier: Barrier, args: argparse.Namespace) -> dict[str, Any]:
    """All pairs sweep at once, as in a storm, since machines may share a host or a switch."""
    servers = dict(zip(machine.layout.watchers, machine.layout.gateways))
    words = [FLOOR_PORT, args.watchers, args.threads, args.bytes]
    program = None
    with TemporaryDirectory() as folder:
        if machine.host in (*servers, *servers.values()):
            built = f"{folder}/floor"
            source = Path(__file__).with_suffix(".c")
            subprocess.run(["gcc", "-O2", "-pthread", "-o", built, source], check=True)
            words += [servers[machine.host]] if machine.host in servers else []
            barrier.meet()
            program = subprocess.Popen(
                [built, *map(str, words)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
            )
        else:
            barrier.meet()
        reader = program if machine.host in servers else None
        if reader and reader.stdout:
            reader.stdout.readline()
        storms = []
        for window in args.windows:
            time.sleep(1)
            barrier.meet()
            if reader and reader.stdin and reader.stdout:
                print(window, file=reader.stdin, flush=True)
                mine = json.loads(reader.stdout.readline())
            else:
                mine = counters.rates(program.pid if program else None, time.time(), STORM_SECONDS)
            if all := barrier.meet(mine).brought:
                writers = counters.summary([all[host] for host in servers.values()])
                readers = pooled([all[host] for host in servers])
                storms.append({"window_ms": window} | readers | {"gateways": writers})
        if program:
            program.communicate()
    return {"storms": storms} if storms else {}
