"""Ten evenings at once, as steps of bench/fleet. Every machine is given the same command."""

import argparse
import json
import shlex
import socket
import subprocess
import sys
import threading
import time
from contextlib import suppress
from itertools import cycle
from pathlib import Path
from typing import Any

import steps
import verdict
from barrier import Barrier
from layout import Layout, machine_of
from machine import Machine

Figures = dict[str, Any]

SALES = 40
DISCARD_PORT = 9
KEEP_WARM_SECONDS = 12


class Run:
    def __init__(self, args: argparse.Namespace):
        self.args = args
        self.plan = json.loads(args.layout.read_text())
        self.layout = Layout(args.layout, args.host)
        args.out.mkdir(parents=True, exist_ok=True)
        self.machine = Machine(self.layout, args.secrets.resolve(), args.work.resolve(), args.out)
        self.barrier = Barrier(self.layout)

    def fleet(self, text: str) -> Figures:
        step = steps.parse_step(text, self.args.gavel)
        figures: Figures = step.run(self.machine, self.barrier, step)
        return figures

    def clocks(self, step: argparse.Namespace) -> Figures:
        if self.layout.host == machine_of(self.layout.host):
            return self.fleet("clocks")
        self.barrier.meet(0)
        return {}

    def up(self, step: argparse.Namespace) -> Figures:
        words = [str(self.args.gavel), *shlex.split(self.args.broadcaster_options)]
        count = self.plan["broadcasters_a_cell"]
        return self.fleet(f"up --broadcasters {count} {shlex.join(words)}")

    def down(self, step: argparse.Namespace) -> Figures:
        return self.fleet("down")

    def storm(self, step: argparse.Namespace) -> Figures:
        """The other evenings' pages come first, then the first evening's crowd, then all bid."""
        rested = self.fleet("spare " + " ".join(map(str, self.plan["spares"])))
        evenings, host = self.layout.evenings, self.layout.host
        own = next((n for n, e in enumerate(evenings) if host in e.bidders + e.watchers), 0)
        others = step.others_rush if len(evenings) > 1 else 0
        rush, calm = (others, step.rush + step.calm) if own else (step.rush, step.calm)
        sick = self.plan["sick"][step.sick - 1] if step.sick else {}
        text = f"storm --lead {step.lead + others + step.rush + step.calm}"
        if sick:
            text += " --sick " + ",".join(f"{host}={kind}" for host, kind in sick.items())
        if step.profile:
            text += f" --profile {step.profile}"
        text += f" hot-lot --watchers {self.plan['pages'][own]} --sales {step.sales}"
        text += f" --rush {rush} --calm {calm} --bids {step.bids if own else step.crowd_bids}"
        figures = self.fleet(text)
        # The others' next step may remove their nodes.
        if figures:
            self.record_status(figures)
        is_judge = host == evenings[own].judge
        closes = self.barrier.meet(verdict.closes(self.machine, sick) if is_judge else []).brought
        if not figures:
            return {}
        all_closes = [close for each in closes.values() for close in each]
        (self.machine.out / f"closes-{figures['start']}.json").write_text(json.dumps(all_closes))
        return {"verdict": verdict.of(figures, all_closes, self.machine, sick)} | rested | figures

    def record_status(self, figures: Figures) -> None:
        asked = time.monotonic()
        with suppress(subprocess.CalledProcessError):
            status = json.dumps(self.machine.status())
            figures["status_s"] = round(time.monotonic() - asked, 1)
            (self.machine.out / f"status-{figures['start']}.json").write_text(status)

    def gather(self, step: argparse.Namespace) -> Figures:
        return self.fleet("gather")


def keep_warm(layout: Layout) -> None:
    """A datagram to each machine that it may talk to, for a network that forgets unused paths."""
    servers, clients = layout.ledgers + layout.gateways, layout.bidders + layout.watchers
    peers = layout.ledgers + clients if layout.host in layout.gateways else layout.gateways
    names = {machine_of(host) for host in (servers if layout.host in layout.ledgers else peers)}
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        for peer in cycle([socket.gethostbyname(name) for name in names]):
            with suppress(OSError):
                sender.sendto(b"", (peer, DISCARD_PORT))
            time.sleep(KEEP_WARM_SECONDS / len(names))


def parse_step(text: str) -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="a step")
    parser.set_defaults(text=text)
    kinds = parser.add_subparsers(required=True)
    each = {
        run: kinds.add_parser(run.__name__)
        for run in (Run.clocks, Run.up, Run.storm, Run.gather, Run.down)
    }
    for run, step in each.items():
        step.set_defaults(run=run)
    storm = each[Run.storm]
    storm.add_argument("--lead", type=int, default=45)
    storm.add_argument("--others-rush", type=int, default=50)
    storm.add_argument("--rush", type=int, default=20)
    storm.add_argument("--calm", type=int, default=25)
    storm.add_argument("--sales", type=int, default=SALES)
    storm.add_argument("--bids", type=int, default=20_000)
    storm.add_argument("--crowd-bids", type=int, default=20_000)
    storm.add_argument("--sick", type=int, choices=range(4), default=1)
    storm.add_argument("--profile")
    return parser.parse_args(shlex.split(text))


def start_sharers(args: argparse.Namespace) -> list["subprocess.Popen[bytes]"]:
    """The other hosts of this machine each run this program, in folders of their own."""
    hosts = Layout(args.layout, args.host).hosts
    sharers = [host for host in hosts if host != args.host == machine_of(host)]
    return [
        subprocess.Popen(
            [sys.executable, "-Bu", *sys.argv, "--host", host]
            + ["--work", args.work / host.replace(":", "-")]
            + ["--out", args.out / host.replace(":", "-")]
        )
        for host in sharers
    ]


def main() -> None:
    parser = steps.machine_options("bench/ten-evenings", __doc__)
    parser.add_argument("--gavel", type=Path, default=Path(__file__).parents[2] / "gavel")
    parser.add_argument("--broadcaster-options", default="")
    parser.add_argument("--keep-warm", action="store_true", help=keep_warm.__doc__)
    parser.add_argument("steps", nargs="+", type=parse_step)
    args = parser.parse_args()
    sharers = start_sharers(args)
    run = Run(args)
    if args.keep_warm and args.host == machine_of(args.host):
        threading.Thread(target=keep_warm, args=[run.layout], daemon=True).start()
    for step in args.steps:
        began = time.monotonic()
        if figures := step.run(run, step):
            line = {"step": step.text, "took_s": round(time.monotonic() - began)}
            print(json.dumps(line | figures.get("verdict", figures)))
            with open(args.out / "results.jsonl", "a") as results:
                print(json.dumps(line | figures), file=results)
    run.barrier.close()
    sys.exit(any([sharer.wait() for sharer in sharers]))


if __name__ == "__main__":
    main()
