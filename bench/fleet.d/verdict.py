"""The figures by which ten evenings are judged."""

import csv
import json
import math
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import Any

from layout import gateway_urls
from machine import Machine

Close = dict[str, Any]

EACH = ("bid_to_screen_p50_ms", "bid_to_screen_p99_ms", "receipt_p99_ms", "rush_current_p99_ms")
EACH_TOO = (
    "rush_all_current_ms",
    "rush_list_p99_ms",
    "watchers_cut_off",
    "send_lag_p99_ms",
    "worker_stall_max_ms",
)
ROLES = ("ledgers", "gateways", "broadcasters", "bidders", "watchers")
SUMS = ("violations", "unanswered", "rush_never_current", "bid_to_screen_pairs_never")


def closes(machine: Machine, sick: dict[str, str]) -> list[Close]:
    """Those of the evening that this machine has just judged, each with its sale's owner."""
    table = max(machine.work.glob("traces-*")) / "closes.csv"
    if not table.exists():
        return []
    rows = list(csv.DictReader(table.read_text().splitlines()))
    gateways = machine.layout.roles(machine.broadcasters)["gateways"]
    urls = [gateway_urls([host]) for host in gateways if host not in sick]

    def owner(sale: str) -> Any:
        for url in urls[:3]:
            with suppress(OSError):
                return json.loads(machine.fetch(f"{url}/v1/sales/{sale}/owner", "token"))
        return {"cell": "unknown"}

    sales = list({row["sale"] for row in rows})
    with ThreadPoolExecutor(8) as pool:
        owners = dict(zip(sales, pool.map(owner, sales)))
    return [row | owners[row["sale"]] for row in rows]


def lateness(closes: list[Close]) -> dict[str, Any]:
    """A close that no client saw is infinitely late."""
    late = sorted(float(close["late_ms"] or "inf") for close in closes)
    ranks = [math.ceil(share * len(late)) - 1 for share in (0.5, 0.99, 1)]
    return {
        "lots": len(late),
        "p50_p99_max_ms": [late[rank] for rank in ranks if late],
        "moved": sum(close["times_given_back"] != "0" for close in closes),
    }


def of(
    figures: dict[str, Any], closes: list[Close], machine: Machine, sick: dict[str, str]
) -> dict[str, Any]:
    """A cell is sick if one of its ledger nodes or gateways is. Broadcasters are in no cell."""
    layout, broadcasters = machine.layout, machine.broadcasters
    sick_cells = {
        f"c{number}" if len(layout.cells) > 1 else None
        for number, cell in enumerate(layout.cells, 1)
        if any(host in sick and host not in broadcasters for host in cell.ledgers + cell.gateways)
    }
    hot = sorted((c for c in closes if c["sale"].endswith("-hot")), key=lambda c: str(c["sale"]))
    judged = [evening for evening in figures["evenings"] if evening]
    return {
        "judged": len(judged),
        "lost": figures["lost"],
        "failures": dict(list(figures["failures"].items())[:5]),
        **{name: sum(evening[name] for evening in judged) for name in SUMS},
        "errors": sum((Counter(evening["errors"]) for evening in judged), Counter()),
        **{name: [e and e[name] for e in figures["evenings"]] for name in EACH + EACH_TOO},
        "hot_closes": [f"{c['cell']} {c.get('node')} {c['late_ms']}" for c in hot],
        "sick_cells": sorted(sick_cells, key=str),
        "closes_in_healthy_cells": lateness([c for c in closes if c["cell"] not in sick_cells]),
        "closes_in_sick_cells": lateness([c for c in closes if c["cell"] in sick_cells]),
        "most_dropped_per_s": {role: figures[role]["dropped_per_s"][-1] for role in ROLES},
        "pages_a_broadcaster": figures["broadcasters"].get("streams"),
        "pages_a_gateway": figures["gateways"].get("streams"),
    }
