"""Times bid-to-screen with each server on one core. See README.md beside this file."""

import argparse
import os
import random
import subprocess
import tempfile
from pathlib import Path

import gateway
import relays
from rig import CPUS, HERE, OTHER_CPUS, ROOT, Rig

GATEWAYS_IN_THE_STORM = 24


def describe(storm: gateway.Storm) -> str:
    checked = storm.checked
    return (
        f"{storm.screens}; {len(storm.changes)} changes, "
        f"receipt p99 {checked['receipt_p99_ms']} ms, "
        f"{checked['violations']} violations, {checked['unanswered']} unanswered; "
        f"{storm.kb_each:.1f} KB a connection, {storm.resident_mb} MB"
    )


def one_round(rig: Rig, seed: int) -> None:
    print(f"seed {seed}")
    # Gavel goes first, because the others replay its changes.
    with gateway.cluster(rig) as cluster:
        share = gateway.storm(rig, cluster, seed, GATEWAYS_IN_THE_STORM)
        print(f"gavel, its share of the bids: {describe(share)}")
        print(f"gavel, all bids: {describe(gateway.storm(rig, cluster, seed, 1))}")
    changes, size = share.changes, share.screens.message_bytes
    print(f"floor: {relays.floor(rig, changes, size)}; {size}-byte messages")
    for peer in random.Random(seed).sample([relays.nchan, relays.nats], 2):
        relayed = peer(rig, changes, size)
        tried = " ".join(f"{r}:{s.p99:.0f}" for r, s in relayed.by_rate.items())
        print(
            f"{peer.__name__}: {relayed.by_rate[relayed.best()]} at {relayed.best()}/s; "
            f"{relayed.kb_each:.1f} KB a connection, {relayed.resident_mb} MB; "
            f"p99 by rate {tried}"
        )


def main() -> None:
    parser = argparse.ArgumentParser(prog="bench/peers", description=__doc__)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--watchers", type=int, default=12_500)
    parser.add_argument("--port", type=int, default=14_000, help="the first of 210")
    options = parser.parse_args()
    if len(CPUS) < 12:
        parser.error("needs at least twelve cores")
    gateway.gavel("--version")
    os.sched_setaffinity(0, OTHER_CPUS)
    # Not under /tmp, which may be in memory, where a sync costs nothing.
    with tempfile.TemporaryDirectory(dir=ROOT / "cli/target") as work:
        rig = Rig(Path(work), options.port, options.watchers)
        for source in (HERE / "watchers.c", ROOT / "experiments/fan-out/floor.c"):
            build = ["cc", "-O2", "-pthread", "-o", source.stem, str(source)]
            subprocess.run(build, cwd=work, check=True)
        print(relays.unpack(rig))
        for _ in range(options.rounds):
            one_round(rig, random.randrange(10**9))


if __name__ == "__main__":
    main()
