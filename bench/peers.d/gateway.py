"""A storm from `gavel load` on a real cluster, watched through a gateway on one core."""

import gzip
import json
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from datetime import datetime, timezone
from pathlib import Path
from typing import Any

from rig import ROOT, SERVER_CPUS, Rig, Screens, connect, crowd, resident_kb, running

GAVEL = ROOT / "gavel"
STORM_NANOS = 3_000_000_000
SECONDS_TO_CONNECT = 16


@dataclass
class Storm:
    screens: Screens
    # Nanoseconds from the start at which each change of the lot was due.
    changes: list[int]
    kb_each: float
    resident_mb: int
    checked: dict[str, Any]


def gavel(*arguments: object) -> str:
    command = [str(GAVEL), *map(str, arguments)]
    done = subprocess.run(command, capture_output=True, text=True)
    if done.returncode:
        raise SystemExit(f"peers: gavel {arguments[0]}: {done.stdout}{done.stderr}")
    return done.stdout


@contextmanager
def cluster(rig: Rig) -> Iterator[Path]:
    """Three ledgers, the accounts receiver and two gateways, off the server's core."""
    folder = Path(tempfile.mkdtemp(dir=rig.work))
    try:
        gavel("up", "--dir", folder, "--port", rig.port + 10, "--detach", "--no-demo")
        yield folder
    finally:
        gavel("down", "--dir", folder)


def storm(rig: Rig, folder: Path, seed: int, gateways: int) -> Storm:
    """The gateway holds all the watchers, and takes the bids of one in `gateways`."""
    described = json.loads((folder / "cluster.json").read_text())
    ledgers = [n["address"] for n in described["nodes"] if n["role"] == "ledger"]
    others = (described["gateways"] * gateways)[: gateways - 1]
    (folder / "token").write_text(described["staff_token"])
    traces = Path(tempfile.mkdtemp(dir=folder))
    command = [str(GAVEL), "gateway", "--listen", f"127.0.0.1:{rig.port}"]
    command += ["--ledger", ",".join(ledgers), "--secrets", str(folder / "secrets")]
    with (
        open(traces / "gateway.log", "w") as log,
        running(SERVER_CPUS, *command, stderr=log) as server,
    ):
        connect(server, rig.port).close()
        start = int(time.time()) + SECONDS_TO_CONNECT
        load = [
            *("load", "hot-lot", "--seed", seed, "--watchers", 100),
            *("--start-at", f"{datetime.fromtimestamp(start, timezone.utc):%FT%TZ}"),
            *("--gateways", ",".join([*others, f"http://127.0.0.1:{rig.port}"])),
            *("--accounts", described["accounts"], "--token-file", folder / "token"),
        ]
        gavel(*load, "--prepare")
        sale = f"load-{base36(start * 1000)}-hot"
        watch = json.dumps({"type": "watch", "sale": sale, "lot": "1"})
        with crowd(rig, "plain", "/v1/stream", watch) as watchers:
            kb_each = watchers.join(rig.watchers, server)
            if time.time() > start - 3:
                raise SystemExit("peers: this machine is too busy to connect in time")
            gavel(*load, "--part", "1/1", "--out", traces)
            resident_mb = resident_kb(server) // 1024
            changes = changes_in(traces)
            dues = {version: start * 10**9 + due for version, due in changes.items()}
            screens = watchers.report(dues)
        checked = gavel(*load, "--merge", "--out", traces, "--json").splitlines()[-1]
    offsets = sorted(changes.values())
    return Storm(screens, offsets, kb_each, resident_mb, json.loads(checked))


def changes_in(traces: Path) -> dict[int, int]:
    """When the bid that made each version was due. The snipers after the storm are left out."""
    dues: dict[int, int] = {}
    for file in traces.glob("bidders-*.json.gz"):
        for placed in json.loads(gzip.decompress(file.read_bytes()))["bids"]:
            due = placed["bid"]["due"] * 1000
            answer = placed["requests"][0]["attempts"][-1]
            if answer["status"] == 201 and due < STORM_NANOS:
                version = json.loads(answer["body"])["version"]
                dues[version] = min(due, dues.get(version, due))
    return dues


def base36(number: int) -> str:
    digit = "0123456789abcdefghijklmnopqrstuvwxyz"[number % 36]
    return base36(number // 36) + digit if number >= 36 else digit
