"""What each machine did while the room came back from a fault, and the tables of that."""

import statistics
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

import counters
from counters import Figures
from layout import GATEWAY_PORT
from machine import Machine
from table import half_most_all, markdown

SECONDS = 45
STEP_SECONDS = 0.5
WINDOWS = ((0, 3), (3, 6), (6, 10), (10, 15), (15, 20), (20, 30), (30, SECONDS))
LISTENING = "0A"


def is_listening() -> bool:
    """The kernel lists listening sockets first, so the crowd's are never read."""
    for name in ("tcp", "tcp6"):
        with suppress(OSError), open(f"/proc/net/{name}") as sockets:
            next(sockets)
            for line in sockets:
                _, local, _, state, *_ = line.split()
                if state != LISTENING:
                    break
                if local.endswith(f":{GATEWAY_PORT:04X}"):
                    return True
    return False


def sample(machine: Machine, fault: float) -> Figures:
    names, values = (row.split() for row in Path("/proc/net/netstat").read_text().splitlines()[:2])
    tcp, pid = counters.tcp(), machine.pid()
    return counters.kernel(pid) | {
        "at": time.time() - fault,
        "pid": pid or 0,
        "accepted": tcp["PassiveOpens"],
        "open": tcp["CurrEstab"],
        "listen_drops": int(values[names.index("ListenDrops")]),
        "listening": is_listening(),
    }


def record(machine: Machine, fault: float) -> list[Figures]:
    samples = []
    for step in range(round(SECONDS / STEP_SECONDS) + 1):
        counters.sleep_until(fault + step * STEP_SECONDS)
        samples.append(sample(machine, fault))
    return samples


def gained(samples: list[Figures], begin: float, end: float) -> Figures:
    """How much each counter rose. A node that has just started counts from nothing."""
    sums: Figures = defaultdict(float)
    for before, after in zip(samples, samples[1:]):
        if begin < after["at"] - STEP_SECONDS / 2 <= end:
            for name, value in after.items():
                restarted = name.startswith(("node", "thread", "compiler"))
                restarted &= before["pid"] != after["pid"]
                sums[name] += value - (0 if restarted else before.get(name, 0))
    return sums


def work_table(samples: dict[str, list[Figures]], roles: dict[str, list[str]]) -> str:
    shown = {
        "node_user_cores": "Computing",
        "compiler_cores": "Of that, compiling",
        "node_kernel_cores": "Its system calls",
        "busy_cores": "Busy in all",
        "disk_cores": "Disk",
        "stolen_cores": "Stolen",
        "idle_cores": "Idle",
        "thread_running_cores": "Busiest thread",
    }
    counted = {"accepted": "Connections/s", "listen_drops": "Dropped/s", "sent_per_s": "Packets/s"}
    rows = []
    for role, hosts in roles.items():
        for begin, end in WINDOWS:
            each = [gained(samples[host], begin, end) for host in hosts if host in samples]
            rates = {
                name: statistics.mean(sums[name] / sums["at"] for sums in each if sums["at"])
                for name in shown | counted
                if any(sums["at"] for sums in each)
            }
            if rates:
                cores = [f"{rates[name]:.2f}" for name in shown]
                rows.append(
                    [role, f"{begin}-{end}", *cores, *(f"{rates[n]:,.0f}" for n in counted)]
                )
    return markdown(["Mean cores", "s", *shown.values(), *counted.values()], rows)


def listening_after(samples: list[Figures]) -> float | None:
    closed = [each["at"] for each in samples if not each["listening"]]
    return closed[-1] + STEP_SECONDS if closed else None


def current_after(turnover: list[dict[str, str]], fault_ms: float, share: float) -> list[float]:
    """For each server, when that share of the pages which came to it were current."""
    joins: dict[str, list[float]] = defaultdict(list)
    for row in turnover:
        if row["kind"] == "current_again" and int(row["ms"]) > fault_ms:
            joins[row["server"]] += [(int(row["ms"]) - fault_ms) / 1000] * int(row["watchers"])
    return [sorted(times)[int(share * (len(times) - 1))] for times in joins.values()]


def tables(
    samples: dict[str, list[Figures]],
    roles: dict[str, list[str]],
    turnover: list[dict[str, str]],
    fault_ms: float,
) -> str:
    phases = {
        f"{role.capitalize()} that stopped listen again": [
            after for host in roles[role] if (after := listening_after(samples.get(host, [])))
        ]
        for role in ("gateways", "broadcasters")
    }
    for name, share in (("first", 0), ("median", 0.5), ("99th in 100", 0.99), ("last", 1)):
        phases[f"A server's {name} returning page is current"] = current_after(
            turnover, fault_ms, share
        )
    rows = [[name, *half_most_all(times, 1)] for name, times in phases.items() if times]
    headings = ["s after the fault", "Half of the servers", "90%", "The last"]
    return markdown(headings, rows) + "\n" + work_table(samples, roles)
