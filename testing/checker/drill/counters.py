"""Evidence of whom a silence is due to: each second's CPU, drops and queues on one machine.

Machines also send each other small datagrams, to time the network without Gavel or TCP. The
client's also set the pace of the timetable.
"""

import contextlib
import json
import os
import socket
import time
from collections import Counter
from pathlib import Path
from threading import Thread

from audit.record import Clock

from .pace import Pace
from .processes import Processes
from .site import PORTS, Site
from .timetable import CLIENT

COUNTERS = "counters.jsonl"
PROBE_GAP_S = 0.05
KERNEL = """OutSegs RetransSegs TCPTimeouts TCPSpuriousRTOs TCPDSACKRecv TCPOFOQueue ListenDrops
    TCPBacklogDrop TCPRcvQDrop TCPToZeroWindowAdv RcvbufErrors SndbufErrors""".split()


def _lines(path: str) -> list[list[str]]:
    return [line.split() for line in Path(path).read_text().splitlines()]


def _totals(pids: list[int | None]) -> Counter[str]:
    """What only ever rises. CPU is in hundredths of a second."""
    totals: Counter[str] = Counter()
    cores = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    for name, *ticks in _lines("/proc/stat"):
        if name in cores:
            user, nice, system, idle, wait, irq, soft, steal = map(int, ticks[:8])
            totals.update(busy=user + nice + system + irq + soft, idle=idle + wait, steal=steal)
    tables = _lines("/proc/net/snmp") + _lines("/proc/net/netstat")
    for names, values in zip(tables[::2], tables[1::2]):
        totals.update({name: int(value) for name, value in zip(names, values) if name in KERNEL})
    for name, *values in _lines("/proc/net/dev")[2:]:
        for what, column in ("in", 1), ("out", 9), ("bytes in", 0), ("bytes out", 8):
            totals[f"{name} {what}"] = int(values[column])
        totals[f"{name} drops"] = int(values[3]) + int(values[11])
    totals["backlog drops"] = sum(int(line[1], 16) for line in _lines("/proc/net/softnet_stat"))
    for stat in (Path(f"/proc/{pid}/stat") for pid in pids if pid):
        with contextlib.suppress(OSError):
            name, _, rest = stat.read_text().partition("(")[2].rpartition(")")
            totals[f"cpu {name.partition('/')[0]} {stat.parent.name}"] = sum(
                map(int, rest.split()[11:13])
            )
    return totals


def _queues(ports: list[str]) -> Counter[str]:
    """Bytes waiting in this machine's end of the sockets between clients and gateways."""
    queues: Counter[str] = Counter()
    for table in Path("/proc/net").glob("tcp*") if ports else ():
        for _, local, remote, state, waiting, _, retries, *_ in _lines(str(table))[1:]:
            if state == "01" and (local[-4:] in ports or remote[-4:] in ports):
                unsent, unread = (int(size, 16) for size in waiting.split(":"))
                queues.update(sockets=1, unacknowledged=unsent, unread=unread)
                queues["retransmitting"] += int(retries, 16) > 0
    return queues


class _Probes:
    def __init__(self, site: Site, pace: Pace) -> None:
        self.heard: dict[str, list[float]] = {}
        self._peers = {socket.gethostbyname(host) for host in site.hosts.values()}
        self._socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self._socket.bind((site.host, PORTS["probe"]))
        self._name = site.here[0]
        self._pace = pace
        self._leads = CLIENT in site.here

    def send(self) -> None:
        while True:
            for peer in self._peers:
                probe = f"{self._name} {self._pace.elapsed()}" if self._leads else self._name
                with contextlib.suppress(OSError):
                    self._socket.sendto(probe.encode(), (peer, PORTS["probe"]))
            time.sleep(PROBE_GAP_S)

    def listen(self) -> None:
        last: dict[str, float] = {}
        while True:
            probe, now = self._socket.recv(64).decode(errors="replace"), time.monotonic()
            sender, _, elapsed = probe.partition(" ")
            if elapsed and not self._leads:
                self._pace.heard(float(elapsed))
            self.heard.setdefault(sender, []).append(now - last.get(sender, now))
            last[sender] = now


def _write(site: Site, processes: Processes, clock: Clock, probes: _Probes) -> None:
    ports = [f"{int(site.address(node).rpartition(':')[2]):04X}" for node in site.gateways]
    ports = ports if {CLIENT, *site.gateways} & set(site.here) else []

    def read_totals() -> Counter[str]:
        return _totals([processes.pid(file.stem) for file in site.work.glob("*.pid")])

    before = read_totals()
    with (site.out / COUNTERS).open("a", buffering=1) as file:
        while True:
            time.sleep(1 - clock.now() % 1)
            totals, heard, probes.heard = read_totals(), probes.heard, {}
            line = {"at": round(clock.now(), 2), **(totals - before), **_queues(ports)}
            for sender, gaps in heard.items():
                line[f"probes {sender}"] = len(gaps)
                line[f"probe gap {sender}"] = round(max(gaps) * 1000)
            for node in site.here:
                with contextlib.suppress(OSError):
                    pages = int(_lines(f"/proc/{processes.pid(node)}/statm")[0][1])
                    line[f"MB {node}"] = pages * os.sysconf("SC_PAGESIZE") // 10**6
            print(json.dumps(line), file=file)
            before = totals


def watch(site: Site, processes: Processes, clock: Clock, pace: Pace, sends_probes: bool) -> None:
    probes = _Probes(site, pace)
    if sends_probes:
        Thread(target=probes.send, daemon=True).start()
    Thread(target=probes.listen, daemon=True).start()
    Thread(target=_write, args=(site, processes, clock, probes), daemon=True).start()
