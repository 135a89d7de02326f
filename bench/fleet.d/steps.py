"""Runs storms on separate machines, each of which is given the same steps. See README.md."""

import argparse
import json
import shlex
import socket
import time
from pathlib import Path
from typing import Any

from barrier import Barrier
from faults import FAULTS
from floor import floor
from gather import gather
from layout import Layout
from machine import READY_SECONDS, Machine
from sickness import SICKNESSES
from spares import spare
from storm import storm

SHARDS_A_LEDGER = 4


def clocks(machine: Machine, barrier: Barrier, args: argparse.Namespace) -> dict[str, Any]:
    offset = barrier.clock_offset()
    time.clock_settime(time.CLOCK_REALTIME, time.time() + offset * (not barrier.server))
    offsets = barrier.meet(round(1000 * offset)).brought.values()
    return {"clocks_moved_ms": [min(offsets), max(offsets)]} if offsets else {}


def up(machine: Machine, barrier: Barrier, args: argparse.Namespace) -> dict[str, Any]:
    broadcasters = machine.layout.last_of_each_cell(args.broadcasters)
    machine.install(args.launcher, broadcasters, args.options, args.weed)
    began = barrier.meet().at
    if machine.host in machine.founders:
        machine.found()
        machine.await_ready()
    barrier.meet()
    if machine.role and machine.host not in machine.founders:
        machine.start()
    ready = barrier.meet(machine.await_ready())
    figures: dict[str, Any] = {}
    while ready.brought and not figures.get("formed") and time.time() < ready.at + READY_SECONDS:
        status = machine.status()
        all_made = len(status["shards"]) > SHARDS_A_LEDGER * len(machine.layout.ledgers)
        figures = {
            "not_ready": [host for host, is_ready in ready.brought.items() if not is_ready],
            "ready_s": round(ready.at - began, 1),
            "formed": status["healthy"] and all_made,
            "formed_s": round(time.time() - began, 1),
        }
    barrier.meet()
    return figures


def down(machine: Machine, barrier: Barrier, args: argparse.Namespace) -> dict[str, Any]:
    machine.remove()
    barrier.meet()
    return {}


def sicknesses(text: str) -> dict[str, str]:
    sick = {host: kind for host, _, kind in (each.partition("=") for each in text.split(","))}
    if not set(sick.values()) <= SICKNESSES.keys():
        raise argparse.ArgumentTypeError("a sickness is one of " + ", ".join(SICKNESSES))
    return sick


def parse_step(text: str, tool: Path) -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="a step")
    parser.set_defaults(text=text, tool=tool)
    steps = parser.add_subparsers(required=True)
    runs = (clocks, up, storm, down, floor, spare, gather)
    each = {run: steps.add_parser(run.__name__) for run in runs}
    for run, step in each.items():
        step.set_defaults(run=run)
    each[up].add_argument("--broadcasters", type=int, default=0)
    each[up].add_argument("--weed", type=Path)
    each[up].add_argument("launcher", type=Path)
    each[up].add_argument("options", nargs=argparse.REMAINDER)
    each[storm].add_argument("--evenings", type=int)
    each[storm].add_argument("--watchers-each", type=int)
    each[storm].add_argument("--lead", type=int, default=60)
    each[storm].add_argument("--seconds", type=float, default=3)
    each[storm].add_argument("--kill", type=lambda hosts: hosts.split(","), default=[])
    each[storm].add_argument("--fault", choices=FAULTS)
    each[storm].add_argument("--then", choices=FAULTS)
    each[storm].add_argument("--then-after", type=float, default=15)
    each[storm].add_argument("--silently", action="store_true")
    each[storm].add_argument("--profile", type=lambda hosts: hosts.split(","), default=[])
    each[storm].add_argument("--profile-after", type=float, default=0)
    each[storm].add_argument("--sick", type=sicknesses, default={})
    each[storm].add_argument("--avoid-sick", action="store_true")
    each[storm].add_argument("load", nargs=argparse.REMAINDER)
    each[spare].add_argument("counts", type=int, nargs="+")
    each[floor].add_argument("--watchers", type=int, default=12_500)
    each[floor].add_argument("--threads", type=int, default=2)
    each[floor].add_argument("--bytes", type=int, default=100)
    each[floor].add_argument("--order", choices=["accepted", "address"], default="accepted")
    each[floor].add_argument("windows", type=int, nargs="+")
    return parser.parse_args(shlex.split(text))


def machine_options(program: str, description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog=program, description=description)
    parser.add_argument("--layout", type=Path, required=True)
    parser.add_argument("--host", default=socket.gethostname())
    parser.add_argument("--secrets", type=Path, required=True)
    parser.add_argument("--work", type=Path, required=True)
    parser.add_argument("--out", type=Path, required=True)
    return parser


def main() -> None:
    parser = machine_options("bench/fleet", __doc__)
    parser.add_argument("--tool", type=Path, default=Path(__file__).parents[2] / "gavel")
    parser.add_argument("steps", nargs="+")
    args = parser.parse_args()
    steps = [parse_step(text, args.tool) for text in args.steps]
    layout = Layout(args.layout, args.host)
    args.out.mkdir(parents=True, exist_ok=True)
    machine = Machine(layout, args.secrets.resolve(), args.work.resolve(), args.out)
    barrier = Barrier(layout)
    for step in steps:
        if figures := step.run(machine, barrier, step):
            line = json.dumps({"step": step.text} | figures)
            print(line)
            with open(args.out / "results.jsonl", "a") as results:
                print(line, file=results)
    barrier.close()


if __name__ == "__main__":
    main()
