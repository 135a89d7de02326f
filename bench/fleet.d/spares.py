"""Rests the watchers' machines that their hosts starve, since one such reader sets a run's p99."""

import argparse
import dataclasses
import os
import subprocess
from itertools import cycle
from typing import Any

import counters
from barrier import Barrier
from layout import Layout
from machine import Machine

PROBE_SECONDS = 2


def stolen_cores() -> float:
    """While half of the cores are wanted, as in a storm."""
    before = counters.cores()[7]
    spin = ["timeout", str(PROBE_SECONDS), "sha1sum", "/dev/zero"]
    for spinner in [subprocess.Popen(spin) for _ in range(len(os.sched_getaffinity(0)) // 2)]:
        spinner.wait()
    return round((counters.cores()[7] - before) / PROBE_SECONDS, 2)


def spare(machine: Machine, barrier: Barrier, args: argparse.Namespace) -> dict[str, Any]:
    layout = machine.layout
    whole = Layout(layout.file, machine.host)
    mine = stolen_cores() if machine.host in whole.watchers else None
    stolen = barrier.meet(mine, shared=True).brought
    for number, (evening, count) in enumerate(zip(whole.evenings, cycle(args.counts))):
        best_first = sorted(evening.watchers, key=lambda host: stolen.get(host, float("inf")))
        kept = best_first[: len(best_first) - count]
        watchers = [host for host in evening.watchers if host in kept]
        layout.evenings[number] = dataclasses.replace(evening, watchers=watchers)
    layout.watchers = [host for evening in layout.evenings for host in evening.watchers]
    resting = {host: stolen.get(host) for host in whole.watchers if host not in layout.watchers}
    most = max(stolen.get(host, 0) for host in layout.watchers)
    return {"resting": resting, "most_stolen_of_the_rest": most} if barrier.server else {}
