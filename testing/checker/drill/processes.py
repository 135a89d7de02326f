"""The programs that a machine starts. Pid files let a later command find them again."""

import os
import signal
import subprocess
import time
from pathlib import Path

from .site import Site


def _birth(pid: int) -> str | None:
    """Tells a live process from a dead one, and from a later one with its id."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except OSError:
        return None
    return None if fields[0] in "ZX" and int(fields[17]) <= 1 else fields[19]


class Processes:
    def __init__(self, site: Site) -> None:
        self._site = site

    def spawn(self, name: str, command: list[object]) -> "subprocess.Popen[bytes]":
        with (self._site.out / f"{name}.log").open("a") as log:
            process = subprocess.Popen(
                list(map(str, command)),
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                process_group=0,  # In a session of its own, its niced threads would not give way.
            )
        (self._site.work / f"{name}.pid").write_text(f"{process.pid} {_birth(process.pid)}")
        return process

    def pid(self, name: str) -> int | None:
        file = self._site.work / f"{name}.pid"
        if not file.exists():
            return None
        pid, birth = file.read_text().split()
        return int(pid) if _birth(int(pid)) == birth else None

    def send(self, name: str, which: signal.Signals) -> None:
        if (pid := self.pid(name)) is None:
            raise RuntimeError(f"{name} is not running")
        os.killpg(pid, which)

    def kill(self, name: str, by: signal.Signals = signal.SIGKILL) -> None:
        self.send(name, by)
        while self.pid(name):
            time.sleep(0.01)

    def kill_all(self) -> None:
        for file in self._site.work.glob("*.pid"):
            if self.pid(file.stem):
                self.kill(file.stem)
