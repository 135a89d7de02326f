"""Prints a layout for bench/ten-evenings. The defaults are the full size."""

import argparse
import json
import math
import sys
from itertools import count, cycle, islice
from typing import Any

from layout import GATEWAY_PORT
from sickness import SICKNESSES

LEDGERS_A_CELL = 3
PORTS_A_HOST = 200
SICK_SHARE = 0.02


class Machines:
    """Numbers them in the order in which they are asked for."""

    def __init__(self, prefix: str, swaps: dict[str, str]):
        self.names = (swaps.get(f"{prefix}{n}", f"{prefix}{n}") for n in count())

    def hosts(self, role: str, wanted: int, each: int = 1) -> list[str]:
        """Hosts that follow each other are on different machines."""
        names = list(islice(self.names, math.ceil(wanted / each)))
        print(f"{len(names)} for {wanted} {role}: {names[0]} to {names[-1]}", file=sys.stderr)
        ports = ["", *(f":{GATEWAY_PORT + PORTS_A_HOST * n}" for n in range(1, each))]
        return [name + port for port in ports for name in names][:wanted]


def deal(hosts: list[str], hands: int) -> list[list[str]]:
    return [hosts[n * len(hosts) // hands : (n + 1) * len(hosts) // hands] for n in range(hands)]


def sicken(
    cells: list[dict[str, list[str]]], broadcasters: list[str], first: int
) -> dict[str, str]:
    """Two in a hundred of each kind, rounded up. Ledgers and gateways are of the last cells."""
    backwards = cells[::-1]
    kinds = {
        "ledgers": [host for cell in backwards for host in cell["ledgers"]],
        "gateways": [
            host
            for cell in backwards[1:] + backwards[:1]
            for host in cell["gateways"]
            if host not in broadcasters
        ],
        "broadcasters": broadcasters,
    }
    hosts = [host for all in kinds.values() for host in all[: math.ceil(SICK_SHARE * len(all))]]
    return dict(zip(hosts, islice(cycle(SICKNESSES), first, None)))


def plan(args: argparse.Namespace) -> dict[str, Any]:
    crowd = (args.crowd or args.pages // 3) if args.evenings > 1 else args.pages
    pages = [crowd] + [(args.pages - crowd) // (args.evenings - 1) for _ in range(1, args.evenings)]
    machines = Machines(args.prefix, dict(args.swap))
    [accounts] = machines.hosts("accounts receiver", 1)
    ledgers = machines.hosts("ledger nodes", args.cells * LEDGERS_A_CELL, args.ledgers_each)
    gateways = machines.hosts("gateways", args.cells * args.gateways, args.gateways_each)
    broadcasters = machines.hosts(
        "broadcasters", args.cells * args.broadcasters, args.broadcasters_each
    )
    bidding = [args.crowd_bidders] + [args.bidders] * (args.evenings - 1)
    bidders = iter(machines.hosts("parts of bidders", sum(bidding)))
    most = [args.crowd_pages_each] + [args.pages_each] * (args.evenings - 1)
    watching = [math.ceil(all / each) for all, each in zip(pages, most)]
    spares = [round(args.spares * count / 100) for count in watching]
    watching = [count + more for count, more in zip(watching, spares)]
    watchers = iter(machines.hosts("parts of watchers", sum(watching), args.watchers_each))
    cells = [
        {"ledgers": own[0], "gateways": own[1] + own[2]}
        for own in zip(*(deal(hosts, args.cells) for hosts in (ledgers, gateways, broadcasters)))
    ]
    return {
        "accounts": accounts,
        "cells": cells,
        "evenings": [
            {"bidders": list(islice(bidders, b)), "watchers": list(islice(watchers, w))}
            for b, w in zip(bidding, watching)
        ],
        "broadcasters_a_cell": args.broadcasters,
        "pages": pages,
        "spares": spares,
        "sick": [sicken(cells, broadcasters, first) for first in range(len(SICKNESSES))],
    }


def main() -> None:
    parser = argparse.ArgumentParser(prog="bench/ten-evenings plan", description=__doc__)
    parser.add_argument("--prefix", default="m", help="of the machines' names, which count from 0")
    parser.add_argument(
        "--swap", nargs=2, action="append", default=[], metavar=("DEAD", "SPARE"), help="repeatable"
    )
    for name, default, meaning in (
        ("pages", 3_000_000, "in all. A third come to the first evening's lot"),
        ("crowd", 0, "how many come to that lot, if not a third"),
        ("evenings", 10, "each with 40 sales and a storm"),
        ("cells", 10, "each of three ledger nodes"),
        ("gateways", 3, "in each cell"),
        ("broadcasters", 22, "for each cell"),
        ("bidders", 1, "parts that play an evening's bidders"),
        ("crowd-bidders", 8, "the same for the first evening, which also plays the overload"),
        ("pages-each", 12_500, "at most, in a part that plays watchers"),
        ("crowd-pages-each", 10_000, "the same for the first evening, whose pages come faster"),
        ("spares", 11, "for each hundred of those, of which the most starved then rest"),
        ("ledgers-each", 1, "on a machine"),
        ("gateways-each", 1, "on a machine"),
        ("broadcasters-each", 1, "on a machine"),
        ("watchers-each", 1, "such parts on a machine"),
    ):
        parser.add_argument(f"--{name}", type=int, default=default, help=f"{meaning}: {default}")
    print(json.dumps(plan(parser.parse_args())))


if __name__ == "__main__":
    main()
