#!/usr/bin/env python3
"""Says why the loop threads of a local cluster's ledger nodes stall. Needs Linux, glibc and root.

    experiments/loop-stalls/sample.py CLUSTER_DIR SECONDS
"""

import json
import sys
import time
from collections import Counter
from pathlib import Path

STALL_SECONDS = 0.12
FUTEX = "202"  # On x86-64.
MUTEX_OWNER_OFFSET = 8


def name(thread):
    return (thread / "comm").read_text().strip()


def doing(thread):
    call = (thread / "syscall").read_text().split()
    if call[0] != FUTEX:
        return "runnable" if call[0] == "running" else f"in system call {call[0]}"
    with open(thread / "mem", "rb", 0) as memory:
        memory.seek(int(call[1], 16) + MUTEX_OWNER_OFFSET)
        owner = thread.parent / str(int.from_bytes(memory.read(4), "little"))
    return f"on a mutex held by {name(owner)}" if owner.exists() else "on another futex"


class Loop:
    def __init__(self, node, thread):
        self.node, self.thread = node, thread
        self.cpu_time, self.ran_at, self.seen = None, time.time(), Counter()

    def sample(self):
        cpu_time = (self.thread / "schedstat").read_text().split()[0]
        idle = time.time() - self.ran_at
        if cpu_time == self.cpu_time:
            self.seen[doing(self.thread)] += 1
            return
        if idle > STALL_SECONDS:
            print(
                time.strftime("%T"), self.node, f"{idle * 1000:.0f} ms", dict(self.seen), flush=True
            )
        self.cpu_time, self.ran_at, self.seen = cpu_time, time.time(), Counter()


def main(folder, seconds):
    loops = []
    for node in json.loads(Path(folder, "cluster.json").read_text())["nodes"]:
        if node["role"] == "ledger":
            threads = Path(f"/proc/{node['pid']}/task").iterdir()
            loop = min(
                (t for t in threads if name(t).startswith("ledger-")), key=lambda t: int(t.name)
            )
            loops.append(Loop(node["name"], loop))
    end = time.time() + float(seconds)
    while time.time() < end:
        for loop in loops:
            loop.sample()
        time.sleep(0.015)


if __name__ == "__main__":
    main(*sys.argv[1:])
