"""A bare write loop on each gateway's machine, with bare readers on all its watchers' machines."""

import argparse
import json
import statistics
import subprocess
import time
from collections import Counter, defaultdict
from itertools import accumulate
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import counters
from barrier import Barrier
from layout import FLOOR_PORT, Layout
from machine import Machine

STORM_SECONDS = 3


def percentile(counts: Counter[int], share: float) -> int:
    times = sorted(counts)
    below = accumulate(counts[ms] for ms in times)
    return next(ms for ms, count in zip(times, below) if count >= share * counts.total())


def pooled(readers: list[dict[str, Any]]) -> dict[str, Any]:
    """Each reader gives what it had from each of its writers."""
    waits: defaultdict[str, Counter[int]] = defaultdict(Counter)
    rates = {}
    for reader in readers:
        for writer, heard in reader.items():
            waits[writer].update(dict(heard["waits"]))
            rates[writer] = heard["writes_per_s"]
    all = sum(waits.values(), Counter[int]())
    each = sorted(percentile(writer, 0.99) for writer in waits.values())
    return {
        "p50_ms": percentile(all, 0.5),
        "p99_ms": percentile(all, 0.99),
        "gateways_p99_ms": [each[0], statistics.median(each), each[-1]],
        "writes_per_s": statistics.median(rates.values()),
        "all_writes_per_s": sum(rates.values()),
        "p99_ms_and_writes_per_s": {w: [percentile(waits[w], 0.99), rates[w]] for w in rates},
    }


def arguments(layout: Layout, args: argparse.Namespace) -> list[object]:
    """Those of floor.c on this machine, or none if it takes no part."""
    for evening in layout.evenings:
        writers = layout.gateways_of(evening)
        common = [FLOOR_PORT, args.watchers // len(writers), args.threads, args.bytes]
        if layout.host in writers:
            return ["write", *common, len(evening.watchers), args.order]
        if layout.host in evening.watchers:
            return ["read", *common, *writers]
    return []


def floor(machine: Machine, barrier: Barrier, args: argparse.Namespace) -> dict[str, Any]:
    """All sweep at once, as in a storm, since machines may share a host or a switch."""
    layout = machine.layout
    words = [str(word) for word in arguments(layout, args)]
    writers = [
        g for e in layout.evenings if machine.host in e.watchers for g in layout.gateways_of(e)
    ]
    program = None
    with TemporaryDirectory() as folder:
        built = f"{folder}/floor"
        if words:
            source = Path(__file__).with_suffix(".c")
            subprocess.run(["gcc", "-O2", "-pthread", "-o", built, source], check=True)
        barrier.meet()
        if words:
            program = subprocess.Popen(
                [built, *words], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
            )
        reader = program if writers else None
        if reader and reader.stdout:
            reader.stdout.readline()
        storms = []
        for window in args.windows:
            time.sleep(1)
            barrier.meet()
            if reader and reader.stdin and reader.stdout:
                print(window, file=reader.stdin, flush=True)
                mine = dict(zip(writers, json.loads(reader.stdout.readline())))
            else:
                mine = counters.rates(program.pid if program else None, time.time(), STORM_SECONDS)
            if all := barrier.meet(mine).brought:
                gateways = counters.summary([all[host] for host in layout.gateways])
                readers = pooled([all[host] for host in layout.watchers])
                readers["readers_p99_ms"] = {h: pooled([all[h]])["p99_ms"] for h in layout.watchers}
                readers["floor_p99_ms"] = statistics.median(readers["readers_p99_ms"].values())
                (machine.out / f"floor-{time.time():.0f}.json").write_text(
                    json.dumps({host: all[host] for host in layout.gateways})
                )
                storms.append({"window_ms": window} | readers | {"gateways": gateways})
        if program:
            program.communicate()
    return {"storms": storms} if storms else {}
