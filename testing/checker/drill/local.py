"""Plays a run on one machine, with a network namespace standing in for each of its machines.

It needs root and iproute2. The namespaces reach only each other.
"""

import os
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from itertools import permutations, product
from pathlib import Path

from .one_machine import make_issuer
from .timetable import CLIENT, HARDWARE_ACTIONS, OutsideStep, Timetable

SAFE_FAULTS = {"partition", "one_way_partition", "heal"}
NOBODY = "02:00:00:00:00:00"


def _ip(*words: object) -> None:
    subprocess.run(["ip", *map(str, words)], check=True)


class _Network:
    """A cut sends packets to a hardware address that nobody has, so they are lost silently."""

    def __init__(self, nodes: tuple[str, ...], cleanup: ExitStack) -> None:
        self._numbers = {node: number for number, node in enumerate(nodes, 1)}
        self._cut: list[tuple[str, str]] = []
        for name in map(self.space, ("switch", *nodes)):
            _ip("netns", "add", name)
            cleanup.callback(_ip, "netns", "delete", name)
        switch = self.space("switch")
        _ip("-n", switch, "link", "add", "switch", "up", "type", "bridge")
        for node in nodes:
            space = self.space(node)
            peer = ["peer", "name", "eth0", "address", self._hardware(node), "netns", space]
            _ip("-n", switch, "link", "add", node, "up", "master", "switch", "type", "veth", *peer)
            _ip("-n", space, "address", "add", f"{self.address(node)}/24", "dev", "eth0")
            for device in ("lo", "eth0"):
                _ip("-n", space, "link", "set", device, "up")

    def space(self, node: str) -> str:
        return f"drill-{os.getpid()}-{node}"

    def address(self, node: str) -> str:
        return f"192.0.2.{self._numbers[node]}"

    def _hardware(self, node: str) -> str:
        return f"02:00:00:00:00:{self._numbers[node]:02x}"

    def _route(self, source: str, target: str, hardware: str) -> None:
        entry = [self.address(target), "lladdr", hardware, "dev", "eth0"]
        _ip("-n", self.space(source), "neighbour", "replace", *entry)

    def inflict(self, step: OutsideStep) -> None:
        for source, target in self._cut:
            self._route(source, target, self._hardware(target))
        one_way = step.fault == "one_way_partition"
        ways = [step.sides] if one_way else list(permutations(step.sides, 2))
        self._cut = [pair for way in ways for pair in product(way[0], way[1])]
        for source, target in self._cut:
            self._route(source, target, NOBODY)


def play(
    run: str, timetable: Timetable, gavel: Path, folder: Path, old: Path | None = None
) -> None:
    """Leaves each machine's `--out` under the folder."""
    unsafe = {str(step.action) for step in timetable.steps} & HARDWARE_ACTIONS
    unsafe = set() if timetable.on_one_machine else unsafe
    unsafe |= {str(step.fault) for step in timetable.outside} - SAFE_FAULTS
    if unsafe:
        raise SystemExit(f"{run} needs machines of its own, for {', '.join(sorted(unsafe))}")
    folder.mkdir(parents=True)
    if timetable.on_one_machine:
        make_issuer(folder)
    secrets, token = folder / "secrets", folder / "token"
    subprocess.run([old or gavel, "secrets", secrets], check=True, stdout=subprocess.DEVNULL)
    admin = ["token", "drill", "--role", "admin", "--house", "drill", "--secrets", str(secrets)]
    token.write_bytes(subprocess.check_output([str(old or gavel), *admin]))
    with ExitStack() as cleanup:
        network = _Network(timetable.nodes, cleanup)
        witness = cleanup.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
        hosts = ",".join(f"{node}={network.address(node)}" for node in timetable.nodes)

        def on_each(*command: object) -> dict[str, "subprocess.Popen[bytes]"]:
            started = {}
            for node in timetable.nodes:
                line = ["ip", "netns", "exec", network.space(node), sys.executable, "-m", "drill"]
                line += [run, *map(str, command), "--hosts", hosts, "--host", network.address(node)]
                line += [f"--gavel={gavel}", f"--secrets={secrets}", f"--token-file={token}"]
                line += [f"--witness={witness}", f"--out={folder / node}"]
                line += [f"--disk={folder / 'disk'}", f"--work={folder / node / 'work'}"]
                line += [f"--old-gavel={old}"] if old else []
                started[node] = subprocess.Popen(line, env={"GAVEL_CORES": "2", **os.environ})
            return started

        def await_each(command: str) -> None:
            if any([process.wait() for process in on_each(command).values()]):
                raise SystemExit(f"'{command}' failed; the logs are under {folder}")

        cleanup.callback(await_each, "stop")
        await_each("found")
        start = round(time.time() + timetable.lead_in_s, 3)
        machines = on_each("follow", "--start", start)
        for machine in machines.values():
            cleanup.callback(machine.kill)
        for step in sorted(timetable.outside):
            time.sleep(max(0, start + step.at - time.time()))
            network.inflict(step)
        machines[CLIENT].wait()
