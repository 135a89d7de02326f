"""Times bid-to-screen through Gavel and other servers. See README.md beside this file."""

import argparse
import itertools
import math
import os
import random
import signal
import socket
import sys
import tempfile
import time
from pathlib import Path

import gateway
import relays
import servers
from rig import CPUS, EVERY_ADDRESS, LOOPBACK, ROOT, Rig

GATEWAYS_IN_THE_STORM = 24
SECONDS_A_ROUND = 170


def one_round(rig: Rig, cluster: gateway.Cluster, workers: int) -> None:
    began, seed = time.monotonic(), random.randrange(10**9)
    print(f"seed {seed}")
    # Gavel goes first, because the others replay its changes.
    share = gateway.storm(rig, cluster, seed, GATEWAYS_IN_THE_STORM)
    print(f"gavel, its share of the bids: {share}")
    if not rig.apart:
        print(f"gavel, all bids: {gateway.storm(rig, cluster, seed, 1)}")
    peers = [relays.floor, *random.sample([relays.nchan, relays.nats], 2)]
    for turn, peer in enumerate(peers):
        left = began + SECONDS_A_ROUND - time.monotonic() if rig.apart else math.inf
        deadline = time.monotonic() + left / (len(peers) - turn)
        trial = relays.Trial(share.changes, share.screens.message_bytes, deadline)
        print(peer(rig, trial, workers))
    print(f"{share.screens.message_bytes}-byte messages, {time.monotonic() - began:.0f} s")


def measure(rig: Rig, rounds: int, workers: list[int]) -> None:
    os.sched_setaffinity(0, rig.other_cpus)
    with gateway.cluster(rig) as cluster:
        for count in itertools.islice(itertools.cycle(workers), rounds):
            one_round(rig, cluster, count)


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="bench/peers", description=__doc__)
    add, mode = parser.add_argument, parser.add_mutually_exclusive_group().add_argument
    mode("--fetch", action="store_true", help="only fill --tools")
    mode("--serve", metavar="HOST", help="run the servers, for this host to measure")
    mode("--server", metavar="HOST", help="measure the servers on this host")
    add("--advertise", metavar="HOST", help="with --server: this host, to that one")
    add("--tools", type=Path, metavar="DIR", help="the peers and the C programs")
    add("--gavel", type=Path, metavar="FILE", default=ROOT / "gavel", help="a launcher")
    add("--secrets", type=Path, metavar="FILE", help="the same on both machines")
    add("--rounds", type=int, default=3)
    add("--workers", type=int, choices=servers.WORKERS, help="with --server")
    add("--watchers", type=int, default=12_500)
    add("--port", type=int, default=14_000, help="the first of 30")
    options = parser.parse_args()
    if options.fetch:
        if not options.tools:
            parser.error("--fetch needs --tools")
    elif options.serve or options.server:
        if not (options.tools and options.secrets):
            parser.error("two machines need --tools and --secrets")
        if options.server and len(CPUS) < 8:
            parser.error("needs at least eight cores")
    elif len(CPUS) < 12:
        parser.error("needs at least twelve cores")
    if bool(options.server) != bool(options.advertise):
        parser.error("--server and --advertise go together")
    if options.workers and not options.server:
        parser.error("--workers goes with --server")
    if options.tools and not options.fetch and not (options.tools / "floor").exists():
        parser.error("first fill --tools with --fetch")
    return options


def main() -> None:
    options = arguments()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    # Not under /tmp, which may be in memory, where a sync costs nothing.
    with tempfile.TemporaryDirectory(dir="/var/tmp") as folder:
        work = Path(folder)
        tools = (options.tools or work / "tools").resolve()
        if options.fetch or not options.tools:
            servers.fetch(tools)
        print((tools / "versions").read_text())
        if options.fetch:
            return
        server_host = socket.gethostbyname(options.server or LOOPBACK)
        rig = Rig(
            work=work,
            tools=tools,
            launcher=options.gavel.resolve(),
            secrets=(options.secrets or work / "secrets").resolve(),
            apart=bool(options.serve or options.server),
            server_host=EVERY_ADDRESS if options.serve else server_host,
            ledger_host=options.serve or options.advertise or LOOPBACK,
            port=options.port,
            watchers=options.watchers,
        )
        if not options.secrets:
            gateway.gavel(rig, "secrets", rig.secrets)
        if options.serve:
            servers.serve(rig)
        workers = list(servers.WORKERS) if rig.apart else [1]
        measure(rig, options.rounds, [options.workers] if options.workers else workers)


if __name__ == "__main__":
    main()
