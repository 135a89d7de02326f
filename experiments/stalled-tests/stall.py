#!/usr/bin/env python3
"""Runs a command, and freezes it and all its descendants now and then, as a busy host does."""

import argparse
import ctypes
import os
import random
import signal
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

PR_SET_CHILD_SUBREAPER = 36


def descendants(pid: int) -> list[int]:
    found = []
    with suppress(OSError):
        for listing in Path(f"/proc/{pid}/task").glob("*/children"):
            with suppress(OSError):
                for child in map(int, listing.read_text().split()):
                    found += [child, *descendants(child)]
    return found


def freeze(seconds: float) -> None:
    frozen = []
    try:
        for pid in descendants(os.getpid()):
            with suppress(OSError):
                # A process that a test has paused must stay so.
                if Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0] != "T":
                    os.kill(pid, signal.SIGSTOP)
                    frozen.append(pid)
        time.sleep(seconds)
    finally:
        for pid in frozen:
            with suppress(OSError):
                os.kill(pid, signal.SIGCONT)


def reap_orphans(command: int) -> None:
    """A test that has killed a detached node waits until it is gone."""
    for pid in set(descendants(os.getpid())) - {command}:
        with suppress(ChildProcessError):
            os.waitpid(pid, os.WNOHANG)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--stall", type=float, default=1.2, help="seconds that a freeze lasts")
    parser.add_argument("--every", type=float, default=2, help="mean seconds between freezes")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("command", nargs=argparse.REMAINDER)
    options = parser.parse_args()
    # Detached nodes then stay among this process's descendants.
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    gaps = random.Random(options.seed)
    command = subprocess.Popen(options.command)
    while True:
        try:
            return command.wait(gaps.uniform(0, 2 * options.every))
        except subprocess.TimeoutExpired:
            reap_orphans(command.pid)
            freeze(options.stall)


if __name__ == "__main__":
    sys.exit(main())
