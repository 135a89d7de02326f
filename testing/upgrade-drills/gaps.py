"""Says which ledgers were not ready during each long gap in a storm's receipts."""

import csv
import time
import urllib.request
from pathlib import Path

from house import Cluster

LONG_MS = 3000
MONITOR_OFFSET = 50


class Readiness:
    def __init__(self, cluster: Cluster) -> None:
        nodes = cluster.described()["nodes"]
        self.ports = {
            it["name"]: int(it["address"].split(":")[1]) + MONITOR_OFFSET
            for it in nodes
            if it["role"] == "ledger"
        }
        self.unready: list[tuple[float, list[str]]] = []

    def step(self) -> None:
        time.sleep(0.25)
        names = [name for name, port in self.ports.items() if not is_ready(port)]
        self.unready.append((time.time(), names))

    def explain(self, timeline: Path, start: float) -> None:
        for row in csv.DictReader(timeline.read_text().splitlines()):
            if int(row["gap_ms"]) > LONG_MS:
                began, lasted = start + int(row["ms"]) / 1000, int(row["gap_ms"]) / 1000
                seen = [names for at, names in self.unready if began <= at <= began + lasted]
                two = sum(len(names) > 1 for names in seen)
                print(
                    f"  a gap of {lasted} s at {began - start:.0f} s: {two} of {len(seen)} looks"
                    f" found two ledgers not ready, among {sorted(set().union(*seen))}"
                )


def is_ready(port: int) -> bool:
    try:
        with urllib.request.urlopen(f"http://127.0.0.1:{port}/readyz", timeout=0.5):
            return True
    except OSError:
        return False
