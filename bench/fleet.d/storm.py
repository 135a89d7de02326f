"""One `gavel load` for each evening, all at the same moment, each checked by itself."""

import argparse
import csv
import gzip
import io
import json
import re
import signal
import subprocess
import threading
import zipfile
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timezone
from pathlib import Path
from string import ascii_lowercase, digits
from typing import Any

import aftermath
import counters
import faults
from barrier import Barrier
from layout import ACCOUNTS_PORT, Evening, gateway_urls
from machine import Machine
from sickness import SICKNESSES
from table import table


class Load:
    """This machine's share of one evening."""

    def __init__(self, machine: Machine, args: argparse.Namespace, evening: Evening, start: int):
        layout = machine.layout
        number = layout.evenings.index(evening)
        self.host = machine.host
        self.evening = evening
        self.traces = machine.work / f"traces-{start}"
        self.traces.mkdir()
        self.log = machine.out / "load.log"
        token = machine.work / "token"
        house = ["--house", f"h{number + 1}", "--secrets", machine.secrets]
        token.write_text(machine.gavel("token", "load", "--role", "admin", *house))
        # Staff's requests and the clock go to the first gateway, so sick ones come last.
        gateways = layout.roles(machine.broadcasters)["gateways"]
        first = number * len(gateways) // len(layout.evenings)
        healthy = [g for g in gateways[first:] + gateways[:first] if g not in args.sick]
        sick = [g for g in gateways if g in args.sick and not args.avoid_sick]
        broadcasters = [
            b for b in machine.broadcasters if b not in args.sick or not args.avoid_sick
        ]
        # Start times 1 ms apart give the evenings different sales and seeds.
        at = datetime.fromtimestamp(start, timezone.utc).strftime(f"%FT%T.{number:03}Z")
        self.command = [args.tool, "load", *args.load, "--seconds", args.seconds, "--json"]
        self.command += ["--gateways", gateway_urls(healthy + sick), "--start-at", at]
        self.command += ["--accounts", f"https://{layout.accounts}:{ACCOUNTS_PORT}"]
        self.command += ["--token-file", token, "--ca-file", machine.work / "ca"]
        self.command += ["--out", self.traces]
        if broadcasters:
            self.command += ["--broadcasters", gateway_urls(broadcasters)]
        if args.watchers_each:
            self.command += ["--watchers", args.watchers_each * len(evening.watchers)]
        self.failures: list[str] = []
        self.counters: counters.Figures = {}

    def run(self, *words: str) -> str:
        done = subprocess.run([*map(str, self.command), *words], capture_output=True, text=True)
        with open(self.log, "a") as log:
            log.write(done.stderr + done.stdout)
        if spare := re.search(r"with (-?\d+) s to spare", done.stderr):
            self.counters["spare_s"] = int(spare[1])
        if done.returncode:
            self.failures += done.stderr.splitlines()[-1:]
        return done.stdout

    def prepare(self) -> None:
        if self.host == self.evening.judge:
            self.run("--prepare")

    def play(self, barrier: Barrier) -> None:
        role = "bidders" if self.host in self.evening.bidders else "watchers"
        peers = getattr(self.evening, role)
        self.run("--part", f"{peers.index(self.host) + 1}/{len(peers)}", "--only", role)
        packed = io.BytesIO()
        with zipfile.ZipFile(packed, "w") as archive:
            for trace in self.traces.iterdir():
                archive.write(trace, trace.name)
        barrier.call("PUT", f"/traces/{self.host}", packed.getvalue())

    def judge(self, barrier: Barrier, keep: Path) -> Any:
        if self.host != self.evening.judge:
            return None
        for host in self.evening.bidders + self.evening.watchers:
            if packed := barrier.call("GET", f"/traces/{host}"):
                with zipfile.ZipFile(io.BytesIO(packed)) as archive:
                    archive.extractall(self.traces)
        figures = self.run("--merge")
        for file in self.traces.glob("*.csv"):
            kept = keep / f"{self.traces.name}-{file.name}.gz"
            kept.write_bytes(gzip.compress(file.read_bytes()))
        return json.loads(figures) if figures else None

    def tables(self) -> dict[str, str]:
        files = [self.traces / f"{name}.csv" for name in ("phases", "turnover")]
        return {file.stem: file.read_text() for file in files if file.exists()}


def base36(number: int) -> str:
    return base36(number // 36) + (digits + ascii_lowercase)[number % 36] if number else ""


def storm(machine: Machine, barrier: Barrier, args: argparse.Namespace) -> dict[str, Any]:
    layout, host = machine.layout, machine.host
    evenings = layout.evenings[: args.evenings]
    speed = counters.processor_speed()
    offset = barrier.clock_offset()
    start = round(barrier.meet().at + args.lead)
    loads = [Load(machine, args, e, start) for e in evenings if host in e.bidders + e.watchers]
    cured = threading.Event()
    with ThreadPoolExecutor(10) as background:
        counted = background.submit(counters.measure, machine, start - offset, args.seconds)
        pulse = background.submit(counters.pulse, start - offset, args.seconds)
        gauges = background.submit(counters.gauges, machine, start - offset)
        hot_sale = f"load-{base36(1000 * start)}-hot"
        steering = background.submit(counters.steering, machine, hot_sale, start - offset)
        if host in args.profile:
            profiled = start - offset + args.profile_after
            background.submit(counters.profile, machine, profiled, args.seconds)
        peak = start - offset + args.seconds / 2
        struck = [
            background.submit(faults.strike, machine, fault, hot_sale, peak + after)
            for fault, after in ((args.fault, 0), (args.then, args.then_after))
            if fault
        ]
        if args.fault:
            recorded = background.submit(aftermath.record, machine, peak)
        if host in args.sick:
            background.submit(SICKNESSES[args.sick[host]], machine, cured)
        try:
            for load in loads:
                load.prepare()
            barrier.meet()
            if host in args.kill:
                counters.sleep_until(peak)
                machine.signal(signal.SIGSTOP if args.silently else signal.SIGKILL)
            for load in loads:
                load.play(barrier)
            barrier.meet()
        finally:
            cured.set()
    if host in args.kill:
        machine.kill()
        machine.start()
        machine.await_ready()
    for strike in struck:
        strike.result()
        machine.await_ready()
    barrier.meet()
    figures = counted.result() | {"clock_offset_ms": 1000 * offset, "processor_speed": speed}
    for load in loads:
        figures |= load.counters
    mine = {
        "figures": [load.judge(barrier, machine.out) for load in loads],
        "failures": [failure for load in loads for failure in load.failures],
        "counters": figures,
        "steering": steering.result(),
        "before": {"pulse": pulse.result(), "gauges": gauges.result()},
        "after": recorded.result() if args.fault else [],
        "tables": [load.tables() for load in loads],
    }
    all = barrier.meet(mine).brought
    if not all:
        return {}
    by_host = {name: each["counters"] for name, each in all.items()}
    (machine.out / f"counters-{start}.json").write_text(json.dumps(by_host))
    lists = {name: each["steering"] for name, each in all.items() if each["steering"]}
    (machine.out / f"steering-{start}.json").write_text(json.dumps(lists))
    after = {name: each["after"] for name, each in all.items()}
    before = {name: each["before"] | {"after": after[name]} for name, each in all.items()}
    (machine.out / f"history-{start}.json.gz").write_bytes(
        gzip.compress(json.dumps(before).encode())
    )
    roles = layout.roles(machine.broadcasters)
    with open(machine.out / f"table-{start}.md", "w") as out:
        for evening in evenings:
            if evening.judge in all and (tables := all[evening.judge]["tables"][0]):
                print(table(tables, by_host, roles, evening, args.text), file=out)
                if args.fault:
                    turnover = list(csv.DictReader(tables["turnover"].splitlines()))
                    print(aftermath.tables(after, roles, turnover, 500 * args.seconds), file=out)
    return {
        "start": start,
        "evenings": [all[e.judge]["figures"][0] if e.judge in all else None for e in evenings],
        "lost": sorted(layout.hosts - all.keys()),
        "failures": {name: each["failures"] for name, each in all.items() if each["failures"]},
    } | {
        role: counters.summary([by_host[n] for n in names if n in by_host])
        for role, names in roles.items()
        if names
    }
