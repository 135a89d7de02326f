"""Storms across regions, as steps of bench/fleet. Every machine is given the same command."""

import argparse
import csv
import json
import shlex
import socket
import ssl
import time
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPSConnection
from itertools import combinations
from pathlib import Path
from typing import Any

import links
import steps
from barrier import Barrier
from counters import sleep_until
from layout import GATEWAY_PORT, Layout, gateway_urls
from machine import READY_SECONDS, SERVERS, Machine
from storm import Load

Figures = dict[str, Any]

SURVIVES = ("zone", "region")
FAULTS = ("cut", "flap", "lose")
FLAP_SECONDS = 2
# A fault outlasts the bids, and so the hot lot's end.
AFTER_BIDS_SECONDS = 4
BIDDERS = ("errors", "receipt_p50_ms", "receipt_p99_ms", "longest_gap_ms")
SHOWN = (
    "violations unanswered errors extensions late_refusals close_lateness_p50_ms"
    " close_lateness_max_ms current_again_p99_ms current_again_max_ms"
    " rush_current_p50_ms rush_current_p99_ms worker_stall_max_ms"
).split()


class RegionalMachine(Machine):
    regions: dict[str, list[str]]

    def region_of(self, host: str) -> str:
        return next((name for name, hosts in self.regions.items() if host in hosts), "")

    def gateways(self) -> list[str]:
        return self.layout.roles(self.broadcasters)["gateways"]

    def options(self) -> dict[str, object]:
        options = super().options()
        if self.role in SERVERS:
            options["--region"] = self.region_of(self.host)
        if self.role == "gateway":
            options["--peer"] = gateway_urls(self.gateways())
        return options

    def token_of(self, house: str) -> str:
        return self.gavel(
            "token", "load", "--role", "admin", "--house", house, "--secrets", self.secrets
        ).strip()


class Run:
    def __init__(self, args: argparse.Namespace):
        self.gavel = args.gavel
        self.layout = Layout(args.layout, args.host)
        args.out.mkdir(parents=True, exist_ok=True)
        self.machine = RegionalMachine(
            self.layout, args.secrets.resolve(), args.work.resolve(), args.out
        )
        self.regions = self.machine.regions = json.loads(args.layout.read_text())["regions"]
        self.home = next(iter(self.regions))
        self.echoer = next(h for h in self.layout.ledgers if h in self.regions[self.home])
        if args.host == self.echoer:
            links.serve_echoes()
        own = self.machine.region_of(args.host)
        if far := {
            host: ms / 2000
            for pair, ms in zip(combinations(self.regions, 2), args.round_trips)
            for region in pair
            if own in pair and region != own
            for host in self.regions[region]
        }:
            links.delay(far)
        self.barrier = Barrier(self.layout)

    def fleet(self, text: str) -> Figures:
        step = steps.parse_step(text, self.gavel)
        figures: Figures = step.run(self.machine, self.barrier, step)
        return figures

    def clocks(self, step: argparse.Namespace) -> Figures:
        return self.fleet("clocks")

    def down(self, step: argparse.Namespace) -> Figures:
        return self.fleet("down")

    def up(self, step: argparse.Namespace) -> Figures:
        """Starts a cluster with a house that survives a zone, and one that survives a region."""
        figures = self.fleet(f"up --broadcasters {step.broadcasters} {self.gavel}")
        if self.barrier.server:
            homes = {"zone": [self.home], "region": list(self.regions)}
            figures["homes"] = {
                house: self.set_home(house, homes[house]) for house in step.survives
            }
        self.barrier.meet()
        return figures

    def set_home(self, house: str, regions: list[str]) -> list[int]:
        """The statuses that came. It is 503 until a shard has moved into those regions."""
        trust = ssl.create_default_context(cafile=self.machine.work / "ca")
        gateway = HTTPSConnection(self.machine.gateways()[0], GATEWAY_PORT, context=trust)
        headers = {"Authorization": "Bearer " + self.machine.token_of(house)}
        statuses: list[int] = []
        while len(statuses) < READY_SECONDS and 200 not in statuses:
            time.sleep(bool(statuses))
            gateway.request("PUT", "/v1/house/home", json.dumps({"regions": regions}), headers)
            statuses.append(gateway.getresponse().status)
            gateway.close()
        return statuses

    def load(self, step: argparse.Namespace, start: int) -> Load:
        """Its pages are served in their own region, and know the other gateways."""
        machine = self.machine
        shared = steps.parse_step(f"storm --seconds {step.seconds}", self.gavel)
        shared.load = step.load
        load = Load(machine, shared, self.layout.evenings[0], start)
        (machine.work / "token").write_text(machine.token_of(step.survives))
        own = self.regions[machine.region_of(machine.host)]
        gateways = sorted(machine.gateways(), key=lambda host: host not in own)
        load.command[load.command.index("--gateways") + 1] = gateway_urls(gateways)
        load.command += ["--near", sum(host in own for host in gateways)]
        return load

    def strike(self, step: argparse.Namespace, start: int) -> None:
        """From half-way through the bids. The home's link to the last region is the one cut."""
        machine, far = self.machine, list(self.regions)[-1]
        region = machine.region_of(machine.host)
        at, until = start + step.seconds / 2, start + step.seconds + AFTER_BIDS_SECONDS
        others = {self.home: self.regions[far], far: self.regions[self.home]}
        if step.fault == "lose" and region == self.home and machine.role in SERVERS:
            sleep_until(at)
            everyone = [host for hosts in self.regions.values() for host in hosts]
            with links.deaf_to(everyone, mute=True):
                machine.kill()
                sleep_until(at + step.lost_for)
        elif step.fault == "cut" and region == self.home:
            sleep_until(at)
            with links.deaf_to(others[region]):
                sleep_until(until)
        elif step.fault == "flap" and region in others:
            while at < until:
                sleep_until(at)
                with links.deaf_to(others[region]):
                    sleep_until(at + FLAP_SECONDS)
                at += 2 * FLAP_SECONDS

    def echo(self, step: argparse.Namespace, start: int) -> list[int] | None:
        if self.machine.role != "gateway" or step.fault:
            return None
        sleep_until(start)
        return links.time_echoes(self.echoer, step.seconds)

    def traffic(self, step: argparse.Namespace, start: int) -> dict[str, int]:
        """The kB a second that this ledger node sends each gateway and broadcaster."""
        if self.machine.role != "ledger" or step.fault:
            return {}
        sleep_until(start)
        before = links.bytes_sent()
        sleep_until(start + step.seconds)
        sent = links.bytes_sent() - before
        hosts = self.layout.gateways
        return {it: round(sent[socket.gethostbyname(it)] / step.seconds / 1000) for it in hosts}

    def storm(self, step: argparse.Namespace) -> Figures:
        machine, barrier, evening = self.machine, self.barrier, self.layout.evenings[0]
        start = round(barrier.meet().at + step.lead)
        plays = machine.host in evening.bidders + evening.watchers
        loads = [self.load(step, start)] if plays else []
        with ThreadPoolExecutor() as background:
            struck = background.submit(self.strike, step, start)
            echoes = background.submit(self.echo, step, start)
            traffic = background.submit(self.traffic, step, start)
            for load in loads:
                load.prepare()
            barrier.meet()
            for load in loads:
                load.play(barrier)
            if barrier.server:
                sleep_until(start - 3)
                status = json.dumps(machine.status())
                (machine.out / f"status-{start}.json").write_text(status)
        struck.result()
        barrier.meet()
        mine: Figures = {"echo": echoes.result(), "traffic": traffic.result()}
        for load in loads:
            mine["figures"] = load.judge(barrier, machine.out)
            mine["failures"] = load.failures
            mine["tables"] = {file.stem: file.read_text() for file in load.traces.glob("*.csv")}
        barrier.meet()
        if machine.role in SERVERS and not machine.pid():
            machine.start()
        machine.await_ready()
        everyone = barrier.meet(mine).brought
        return {"start": start} | self.report(everyone) if everyone else {}

    def report(self, everyone: Figures) -> Figures:
        evening, region_of = self.layout.evenings[0], self.machine.region_of
        judged = everyone[evening.judge]
        figures = judged["figures"] or {}
        phases = list(csv.DictReader(judged["tables"].get("phases", "").splitlines()))
        screens = [row for row in phases if row["place"].startswith("watchers-")]
        bidders = list(csv.DictReader(judged["tables"].get("bidders", "").splitlines()))

        def by_region(rows: list[Figures], key: str, hosts: list[str], *shown: str) -> Figures:
            """Workers are numbered part by part, and a part is one machine's."""
            found: Figures = {}
            for row in rows:
                part = int(row[key].partition("-")[2]) * len(hosts) // len(rows)
                found.setdefault(region_of(hosts[part]), []).append([row[it] for it in shown])
            return found

        return {
            "failures": {
                host: it["failures"] for host, it in everyone.items() if it.get("failures")
            },
            "echo_ms": {region_of(host): it["echo"] for host, it in everyone.items() if it["echo"]},
            "kb_s_to": {
                host: sum(it["traffic"].get(host, 0) for it in everyone.values())
                for host in self.layout.gateways
            },
            "receipts": by_region(bidders, "worker", evening.bidders, *BIDDERS),
            **{
                phase: by_region(
                    [row for row in screens if row["phase"] == phase],
                    "place",
                    evening.watchers,
                    "p50_ms",
                    "p99_ms",
                )
                for phase in ("bid_to_screen", "stamp_to_first_screen", "first_to_each_screen")
            },
            **{name: figures.get(name) for name in SHOWN},
            "all": figures,
        }


def parse_step(text: str) -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="a step")
    parser.set_defaults(text=text)
    kinds = parser.add_subparsers(required=True)
    each = {
        run: kinds.add_parser(run.__name__) for run in (Run.clocks, Run.up, Run.storm, Run.down)
    }
    for run, step in each.items():
        step.set_defaults(run=run)
    each[Run.up].add_argument("--broadcasters", type=int, default=0)
    each[Run.up].add_argument("--survives", choices=SURVIVES, nargs="+", default=SURVIVES)
    storm = each[Run.storm]
    storm.add_argument("--lead", type=int, default=30)
    storm.add_argument("--seconds", type=float, default=3)
    storm.add_argument("--fault", choices=FAULTS)
    storm.add_argument("--lost-for", type=int, default=30)
    storm.add_argument("survives", choices=SURVIVES)
    storm.add_argument("load", nargs=argparse.REMAINDER)
    return parser.parse_args(shlex.split(text))


def main() -> None:
    parser = argparse.ArgumentParser(prog="bench/regions", description=__doc__)
    parser.add_argument("--layout", type=Path, required=True)
    parser.add_argument("--host", default=socket.gethostname())
    parser.add_argument("--secrets", type=Path, required=True)
    parser.add_argument("--work", type=Path, required=True)
    parser.add_argument("--out", type=Path, required=True)
    parser.add_argument("--gavel", type=Path, default=Path(__file__).parents[2] / "gavel")
    parser.add_argument("--round-trips", type=json.loads, default=[], metavar="[MS,MS,MS]")
    parser.add_argument("steps", nargs="+", type=parse_step)
    args = parser.parse_args()
    run = Run(args)
    for step in args.steps:
        began = time.monotonic()
        if figures := step.run(run, step):
            line = {"step": step.text, "took_s": round(time.monotonic() - began)} | figures
            with open(args.out / "results.jsonl", "a") as results:
                print(json.dumps(line), file=results)
            print(json.dumps({name: it for name, it in line.items() if name != "all"}))
    run.barrier.close()


if __name__ == "__main__":
    main()
