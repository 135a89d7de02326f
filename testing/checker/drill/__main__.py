"""Runs a timetable of faults on separate machines. Give `found`, `follow` and `stop` to each."""

import argparse
import json
import resource
from dataclasses import fields
from math import inf
from pathlib import Path

from .local import play
from .machine import Machine, found
from .processes import Processes
from .report import Report
from .runs import RUNS
from .site import Site


def _hosts(text: str) -> dict[str, str]:
    return {node: host for node, _, host in (pair.partition("=") for pair in text.split(","))}


def _run(name: str) -> str:
    if name not in RUNS:
        raise argparse.ArgumentTypeError(f"there is no run named {name}; see the README")
    return name


def _arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m drill", description=__doc__)
    parser.add_argument("run", type=_run, help="one of those in the README")
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("outside", help="list the faults that the machines' host must inflict")
    report = commands.add_parser("report", help="list the figures, and exit with 1 on a miss")
    report.add_argument("folder", type=Path, help="holds a copy of each machine's --out")
    local = commands.add_parser("local", help="do it all on this machine, and report")
    local.add_argument("folder", type=Path, help="a new folder for everything that it writes")
    local.add_argument("--gavel", type=Path, default=Path(__file__).parents[3] / "gavel")
    first = commands.add_parser("found", help="start this machine's part of a new cluster")
    follow = commands.add_parser("follow", help="do this machine's part of the timetable")
    follow.add_argument("--start", required=True, type=float, help="Unix time of the first bid")
    follow.add_argument("--since", type=float, default=-inf, help="after a power_on, its time")
    follow.add_argument("--rehearsal", action="store_true", help="small storms; no clock is set")
    stop = commands.add_parser("stop", help="kill what this machine started")
    for command in (first, follow, stop):
        command.add_argument("--hosts", required=True, type=_hosts, metavar="NODE=HOST,...")
        command.add_argument("--host", required=True, help="which of those this machine is")
        for name, meaning in {
            "gavel": "the command, from a built release",
            "secrets": "the cluster's secrets",
            "token-file": "holds an admin's token",
            "disk": "an empty file system, to be frozen and filled",
            "witness": "a new folder in memory",
            "work": "a new folder for large files, off that disk",
            "out": "a new folder for logs and figures, off that disk",
        }.items():
            command.add_argument(f"--{name}", required=True, type=Path, help=meaning)
    for command in (local, first, follow, stop):
        command.add_argument("--old-gavel", type=Path, help="the release that an upgrade is from")
    return parser.parse_args()


def main() -> int:
    given = _arguments()
    timetable = RUNS[given.run]()
    if given.command == "outside":
        for step in sorted(timetable.outside, key=lambda step: step.at):
            print(json.dumps(step._asdict()))
        return 0
    if given.command != "report" and timetable.upgrades != bool(given.old_gavel):
        raise SystemExit("An upgrade needs --old-gavel, and no other run takes it")
    if given.command == "local":
        play(given.run, timetable, given.gavel.resolve(), given.folder.resolve(), given.old_gavel)
    if given.command in ("local", "report"):
        misses = Report(timetable, given.folder).misses()
        print(f"{len(misses)} misses", *misses, sep="\nMISS ")
        return 1 if misses else 0
    given.geography = timetable.geography
    given.gateways_have_tls = timetable.on_one_machine
    site = Site(**{field.name: getattr(given, field.name) for field in fields(Site)})
    if set(site.hosts) != set(timetable.nodes) or not site.here:
        raise SystemExit(f"--hosts must place {', '.join(timetable.nodes)}, and include --host")
    for folder in (site.work, site.out):
        folder.mkdir(parents=True, exist_ok=True)
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    if given.command == "found":
        found(site, timetable)
    elif given.command == "follow":
        Machine(site, timetable, given.start, given.rehearsal).follow(given.since)
    else:
        Processes(site).kill_all()
    return 0


if __name__ == "__main__":
    raise SystemExit(main())
