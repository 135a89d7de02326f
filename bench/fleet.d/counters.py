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

from machine import FRONTS, Machine

Figures = dict[str, float]

TICKS = os.sysconf("SC_CLK_TCK")
TOTALS = ("socket_writes_total", "sweep_seconds_total", "paced_seconds_total", "moves_total")
GAUGES = ("streams", "capacity", "speed", "fit", "surplus")
STEERING_SECONDS = 5


def cpu_seconds(stat: str) -> float:
    fields = stat.rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / TICKS


def kernel(pid: int | None) -> Figures:
    stat = Path("/proc/stat").read_text().split()
    cpu = [int(word) / TICKS for word in stat[1:9]]
    tcp = [row.split() for row in Path("/proc/net/snmp").read_text().splitlines() if "Tcp:" in row]
    devices = [row.split() for row in Path("/proc/net/dev").read_text().splitlines()[2:]]
    figures = {
        "busy_cores": sum(cpu[:3] + cpu[5:7]),
        "stolen_cores": cpu[7],
        "switches_per_s": int(stat[stat.index("ctxt") + 1]),
        "received_per_s": int(tcp[1][tcp[0].index("InSegs")]),
        "sent_per_s": int(tcp[1][tcp[0].index("OutSegs")]),
        "resent_per_s": int(tcp[1][tcp[0].index("RetransSegs")]),
        "dropped_per_s": sum(int(row[4]) + int(row[12]) for row in devices),
    }
    with suppress(OSError):
        figures["node_cores"] = cpu_seconds(Path(f"/proc/{pid}/stat").read_text())
        threads = [file.read_text() for file in Path(f"/proc/{pid}/task").glob("*/stat")]
        if compilers := [thread for thread in threads if "CompilerThre" in thread]:
            figures["compiler_cores"] = sum(map(cpu_seconds, compilers))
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


def gateway_metrics(machine: Machine, name_of_copy: str) -> Figures:
    figures: Figures = {}
    if machine.role in FRONTS:
        with suppress(OSError):
            metrics = machine.get("/metrics")
            (machine.out / name_of_copy).write_text(metrics)
            for line in metrics.splitlines():
                name, _, value = line.removeprefix("gavel_gateway_").partition(" ")
                if name in TOTALS + GAUGES:
                    figures[name] = float(value)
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
    before = gateway_metrics(machine, f"metrics-{start:.0f}-before")
    figures = rates(machine.pid(), start, seconds)
    time.sleep(0.2)
    after = gateway_metrics(machine, f"metrics-{start:.0f}-after")
    figures |= resident(machine.pid())
    figures |= {name: value for name, value in (before | after).items() if name in GAUGES}
    return figures | {n: after[n] - before[n] for n in TOTALS if n in before and n in after}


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
