"""Where a storm's time went: its phases, what the machines did, and why the last were last."""

import csv
import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable

from counters import Figures
from layout import GATEWAY_PORT, Evening

# Of each place, each phase's count, p50 and p99.
Phases = dict[str, dict[str, list[float]]]

LAST = 3
PHASES = {
    "bid_to_stamp": "Tap to the owner's stamp",
    "stamp_to_receipt": "Stamp, commit, receipt",
    "receipt": "**Tap to receipt,** for accepted bids",
    "stamp_to_first_screen": "Stamp, commit, a server's first screen",
    "first_to_each_screen": "From that to each screen: the lap",
    "bid_to_screen": "**Tap to screen**",
    "end_to_stamp": "End, watermarks, the close's stamp",
    "end_to_first_screen": "End to a server's first screen",
    "end_to_screen": "**End to each screen**",
}


def markdown(headings: list[str], rows: Iterable[Iterable[object]]) -> str:
    lines = [headings, ["---"] * len(headings), *rows]
    return "".join("| " + " | ".join(map(str, line)) + " |\n" for line in lines)


def half_most_all(values: Iterable[float], digits: int = 0) -> list[str]:
    ordered = sorted(values)
    ranks = [math.ceil(share * len(ordered)) - 1 for share in (0.5, 0.9, 1)]
    return [f"{ordered[rank]:,.{digits}f}" if ordered else "" for rank in ranks]


def read_phases(text: str) -> Phases:
    phases: Phases = defaultdict(dict)
    for place, phase, *numbers in list(csv.reader(text.splitlines()))[1:]:
        phases[place.removesuffix(f":{GATEWAY_PORT}")][phase] = [
            float(number) for number in numbers
        ]
    return phases


def phase_table(phases: Phases, servers: list[str], turnover: list[dict[str, str]]) -> str:
    """A machine has finished a phase at its own p99."""
    joins = [row for row in turnover if row["kind"] == "joined"]
    began = min(int(row["ms"]) for row in joins)
    last_join = {row["server"]: int(row["ms"]) - began for row in joins}
    rows = [["Pages arrive, from the first", *half_most_all(last_join.values()), "", ""]]
    for phase, name in PHASES.items():
        if phase in phases["all"]:
            each = [phases[server][phase][2] for server in servers if phase in phases[server]]
            rows.append(
                [name, *half_most_all(each), *(f"{n:,.0f}" for n in phases["all"][phase][1:])]
            )
    return markdown(["ms", "Half of the servers", "90%", "The last", "Request p50", "p99"], rows)


def shares(machine: Figures) -> list[float]:
    """Of its cores, in percent. A load machine has no node, so its work all counts as other."""
    user, kernel = machine.get("node_user_cores", 0), machine.get("node_kernel_cores", 0)
    other = max(0, machine["busy_cores"] - user - kernel)
    parts = [user, kernel, other, *(machine[f"{n}_cores"] for n in ("disk", "stolen", "idle"))]
    parts.append(machine.get("thread_running_cores", 0))
    parts.append(machine.get("thread_queued_cores", 0))
    return [100 * part / sum(parts[:6]) for part in parts[:6]] + [100 * p for p in parts[6:]]


def share_table(machines: dict[str, Figures], groups: dict[str, list[str]]) -> str:
    headings = ["% during the bids", "Computing", "Its system calls", "Network and others"]
    headings += ["Disk", "Stolen", "Idle", "Busiest thread runs", "It waits for a core"]
    rows = []
    for name, hosts in groups.items():
        if columns := list(zip(*(shares(machines[host]) for host in hosts if host in machines))):
            rows.append([name, *(f"{statistics.mean(column):.0f}" for column in columns)])
    return markdown(headings, rows)


def server_table(phases: Phases, machines: dict[str, Figures], slowest_last: list[str]) -> str:
    headings = ["Server", "Screen p99, ms", "Pages", "Thousands of writes", "Sweeping, s"]
    headings += ["Waiting for pongs, s", "Cores stolen", "Cores busy", "Speed it had measured"]
    count = len(slowest_last)
    named = {"The first": 0, "The median": count // 2}
    named |= {f"Number {i + 1}": i for i in range(max(0, count - LAST), count)}
    rows = []
    for name, rank in named.items():
        host = slowest_last[rank]
        own = defaultdict(float, machines.get(host, {}))
        row = [name, f"{phases[host]['bid_to_screen'][2]:,.0f}", f"{own['streams']:,.0f}"]
        row.append(f"{own['socket_writes_total'] / 1000:.0f}")
        names = ("sweep_seconds_total", "paced_seconds_total", "stolen_cores", "busy_cores")
        rows.append(row + [f"{own[n]:.2f}" for n in names] + [f"{own['speed']:,.0f}"])
    return markdown(headings, rows)


def readers(phases: Phases, evening: Evening) -> str:
    """Every watchers' machine hears every server, so a late one is late by its own fault."""
    workers = {
        int(place.removeprefix("watchers-")): each["bid_to_screen"][2]
        for place, each in phases.items()
        if place.startswith("watchers-") and "bid_to_screen" in each
    }
    half, most, last = half_most_all(workers.values())
    slowest = max(workers, key=lambda worker: workers[worker])
    host = evening.watchers[slowest * len(evening.watchers) // (max(workers) + 1)]
    return f"Screen p99 by the tool's worker: half {half}, 90% {most}, the last {last} on {host}.\n"


def losses(turnover: list[dict[str, str]]) -> str:
    lost = [row for row in turnover if row["kind"] in ("disconnected", "heard_nothing")]
    text = ""
    for row in lost:
        row["second"] = str(int(row["ms"]) // 1000)
    for column in ("kind", "server", "worker", "second") if lost else ():
        counts = Counter[str]()
        for row in lost:
            counts[row[column]] += int(row["watchers"])
        most = ", ".join(f"{name}: {count}" for name, count in counts.most_common(LAST))
        text += f"Streams lost, of {counts.total()}, by {column}: {most}.\n"
    return text


def table(
    tables: dict[str, str],
    machines: dict[str, Figures],
    roles: dict[str, list[str]],
    evening: Evening,
    title: str,
) -> str:
    phases = read_phases(tables["phases"])
    turnover = list(csv.DictReader(tables["turnover"].splitlines()))
    kind = "broadcasters" if roles["broadcasters"] else "gateways"
    servers = [host for host in roles[kind] if "bid_to_screen" in phases[host]]
    if not servers:
        return ""
    servers.sort(key=lambda host: phases[host]["bid_to_screen"][2])
    most = math.ceil(0.9 * len(servers))
    groups = {f"{kind}, the first 90%": servers[:most], f"{kind}, the rest": servers[most:]}
    groups |= {role: hosts for role, hosts in roles.items() if role != kind}
    parts = [f"## {title}\n", phase_table(phases, servers, turnover)]
    parts += [share_table(machines, groups), server_table(phases, machines, servers)]
    return "\n".join([*parts, readers(phases, evening) + losses(turnover)])
