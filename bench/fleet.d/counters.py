"""What each machine did during a storm, so that a slow one can be told from a slow Gavel."""

import json
import os
import re
import statistics
import subprocess
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path
from typing import Any

from machine import SERVERS, Machine

Figures = dict[str, float]

TICKS = os.sysconf("SC_CLK_TCK")
TOTALS: tuple[str, ...] = (
    "socket_writes_total",
    "sweep_seconds_total",
    "paced_seconds_total",
    "moves_total",
)
TOTALS += ("ledger_sync_seconds_sum", "ledger_sync_seconds_count", "gc_pause_seconds_total")
TOTALS += ("stream_bid_seconds_sum", "stream_bid_seconds_count")
GAUGES = ("streams", "speed", "fit", "surplus")
STEERING_SECONDS = 5
PULSE_SECONDS = 0.25
CLOSE_SECONDS = 3


def cpu_seconds(stat: str) -> float:
    fields = stat.rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / TICKS


def cores() -> list[float]:
    """Seconds as user, nice, system, idle, iowait, irq, softirq and steal."""
    with open("/proc/stat") as stat:
        return [int(word) / TICKS for word in stat.readline().split()[1:9]]


def tcp() -> dict[str, int]:
    rows = [row.split() for row in Path("/proc/net/snmp").read_text().splitlines() if "Tcp:" in row]
    return {name: int(value) for name, value in zip(rows[0][1:], rows[1][1:])}


def threads(pid: int) -> Figures:
    """The node's time by kind. Its busiest thread is the lane, or a ledger's one thread."""
    stat = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    figures = {"node_user_cores": int(stat[11]) / TICKS, "node_kernel_cores": int(stat[12]) / TICKS}
    figures |= {"faults_per_s": int(stat[7]), "disk_faults_per_s": int(stat[9])}
    tasks = list(Path(f"/proc/{pid}/task").iterdir())
    times = [[int(ns) / 1e9 for ns in (task / "schedstat").read_text().split()] for task in tasks]
    figures["thread_running_cores"], figures["thread_queued_cores"], _ = max(
        time for task, time in zip(tasks, times) if not is_compiler(task)
    )
    figures["compiler_cores"] = sum(t[0] for task, t in zip(tasks, times) if is_compiler(task))
    return figures


def is_compiler(task: Path) -> bool:
    return "CompilerThre" in (task / "comm").read_text()


def kernel(pid: int | None) -> Figures:
    stat = Path("/proc/stat").read_text().split()
    cpu = cores()
    packets = tcp()
    devices = [row.split() for row in Path("/proc/net/dev").read_text().splitlines()[2:]]
    figures = {
        "busy_cores": sum(cpu[:3] + cpu[5:7]),
        "stolen_cores": cpu[7],
        "idle_cores": cpu[3],
        "disk_cores": cpu[4],
        "switches_per_s": int(stat[stat.index("ctxt") + 1]),
        "received_per_s": packets["InSegs"],
        "sent_per_s": packets["OutSegs"],
        "resent_per_s": packets["RetransSegs"],
        "dropped_per_s": sum(int(row[4]) + int(row[12]) for row in devices),
    }
    with suppress(OSError):
        figures["node_cores"] = cpu_seconds(Path(f"/proc/{pid}/stat").read_text())
        figures |= threads(pid) if pid else {}
    return figures


def resident(pid: int | None) -> Figures:
    with suppress(OSError):
        if peak := re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text()):
            return {"peak_mb": int(peak[1]) * 1024 / 1e6}
    return {}


def processor_speed() -> float:
    """Millions of turns of a Python loop in a second, only to compare machines."""
    began = time.monotonic()
    for _ in range(10_000_000):
        pass
    return 10 / (time.monotonic() - began)


def metrics_of(machine: Machine, name_of_copy: str = "") -> Figures:
    figures: Figures = {}
    if machine.role in SERVERS:
        with suppress(OSError):
            metrics = machine.get("/metrics")
            if name_of_copy:
                (machine.out / name_of_copy).write_text(metrics)
            for line in metrics.splitlines():
                name = re.sub("^gavel_(gateway_)?|[{ ].*", "", line)
                if name in TOTALS + GAUGES:
                    figures[name] = figures.get(name, 0) + float(line.rsplit(" ", 1)[1])
    return figures


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))


def rates(pid: int | None, start: float, seconds: float) -> Figures:
    sleep_until(start)
    before = kernel(pid)
    sleep_until(start + seconds)
    after = kernel(pid)
    return {name: (after[name] - before[name]) / seconds for name in after if name in before}


def measure(machine: Machine, start: float, seconds: float) -> Figures:
    """Metrics are read outside the storm, so their totals also cover its close."""
    sleep_until(start - 2.5)
    before = metrics_of(machine, f"metrics-{start:.0f}-before")
    figures = rates(machine.pid(), start, seconds)
    time.sleep(CLOSE_SECONDS)
    after = metrics_of(machine, f"metrics-{start:.0f}-after")
    figures |= resident(machine.pid())
    figures |= {name: value for name, value in (after | before).items() if name in GAUGES}
    return figures | {n: after[n] - before[n] for n in TOTALS if n in before and n in after}


def pulse(start: float, seconds: float) -> list[list[float]]:
    """Rows of the seconds since the start, the cores that were busy and stolen, and packets sent."""
    rows = []
    then, before = time.time(), [*cores(), tcp()["OutSegs"]]
    while then < start + seconds + CLOSE_SECONDS:
        time.sleep(PULSE_SECONDS)
        now, after = time.time(), [*cores(), tcp()["OutSegs"]]
        used = [(a - b) / (now - then) for a, b in zip(after, before)]
        rows.append([round(n, 2) for n in (now - start, sum(used[:3] + used[5:7]), *used[7:])])
        then, before = now, after
    return rows


def gauges(machine: Machine, start: float) -> dict[int, Figures]:
    """A server's figures while pages connected, by the seconds left until the start."""
    figures = {}
    while machine.role in SERVERS and (left := start - time.time()) > STEERING_SECONDS:
        figures[round(left)] = metrics_of(machine)
        time.sleep(STEERING_SECONDS)
    return figures


def steering(machine: Machine, sale: str, start: float) -> dict[int, Any]:
    """What a gateway told pages while they connected, by the seconds left until the start."""
    lists = {}
    while machine.role == "gateway" and (left := start - time.time()) > 0:
        with suppress(OSError):
            lists[round(left)] = json.loads(machine.get(f"/v1/gateways?sale={sale}"))
        time.sleep(STEERING_SECONDS)
    return lists


def profile(machine: Machine, start: float, seconds: float) -> None:
    """Samples the whole machine, since its network may run outside the node."""
    samples = str(machine.work / "perf.data")
    sleep_until(start)
    record = ["perf", "record", "-qag", "-F", "999", "-o", samples, "sleep", str(seconds)]
    subprocess.run(record, check=True)
    # The closes are timed too.
    time.sleep(10)
    jcmd = machine.gavel("--java-home").strip() + "/bin/jcmd"
    subprocess.run([jcmd, str(machine.pid()), "Compiler.perfmap"], stdout=subprocess.DEVNULL)
    with open(machine.out / f"profile-{start:.0f}", "w") as out:
        for keys in ("comm,dso", "comm,dso,sym"):
            report = ["perf", "report", "-qn", "-i", samples, "--sort", keys, "-t", "|"]
            subprocess.run([*report, "--no-children", "-g", "none"], stdout=out)


def summary(machines: list[Figures]) -> dict[str, list[float]]:
    """The least, the median and the most of each figure."""
    names = Counter(name for figures in machines for name in figures)
    columns = {name: [each[name] for each in machines if name in each] for name in names}
    return {
        name: [float(f"{pick:.3g}") for pick in (min(all), statistics.median(all), max(all))]
        for name, all in columns.items()
    }
