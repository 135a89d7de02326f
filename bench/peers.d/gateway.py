"""A storm from `gavel load` on a real cluster, watched through the gateway under test."""

import gzip
import json
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from datetime import datetime, timezone
from pathlib import Path
from typing import Any

import servers
from rig import (
    EVERY_ADDRESS,
    LOOPBACK,
    SECONDS_TO_SETTLE,
    Rig,
    Screens,
    Server,
    crowd,
    logged,
    memory,
    under_test,
)

STORM_NANOS = 3_000_000_000
SECONDS_TO_CONNECT = 25
SECONDS_FOR_BIDDERS = 5


@dataclass
class Storm:
    screens: Screens
    # Nanoseconds from the start at which each change of the lot was due.
    changes: list[int]
    memory: str
    checked: dict[str, Any]

    def __str__(self) -> str:
        return (
            f"{self.screens}; {len(self.changes)} changes, "
            f"receipt p99 {self.checked['receipt_p99_ms']} ms, "
            f"{self.checked['violations']} violations, "
            f"{self.checked['unanswered']} unanswered{self.memory}"
        )


@dataclass
class Cluster:
    gateways: list[str]
    accounts: str
    token: Path


def gavel(rig: Rig, *arguments: object) -> str:
    command = [str(rig.launcher), *map(str, arguments)]
    done = subprocess.run(command, capture_output=True, text=True)
    if done.returncode:
        raise SystemExit(f"peers: gavel {arguments[0]}: {done.stdout}{done.stderr}")
    return done.stdout


def await_ready(url: str) -> None:
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    deadline = time.monotonic() + 60
    while time.monotonic() < deadline:
        with suppress(OSError), direct.open(f"{url}/readyz", timeout=2):
            return
        time.sleep(0.2)
    raise SystemExit(f"peers: {url} is not ready")


@contextmanager
def cluster(rig: Rig) -> Iterator[Cluster]:
    """Three ledgers, the accounts receiver and two gateways, beside the watchers."""
    secrets, token = ("--secrets", rig.secrets), rig.work / "token"
    token.write_text(gavel(rig, "token", *secrets, "--role", "admin", "peers"))
    accounts = f"{LOOPBACK}:{rig.port + 20}"
    books = ("--listen", accounts, "--data", rig.work / "accounts")
    nodes = [Server(rig.port + 20, [rig.launcher, "accounts", *books, *secrets])]
    gateways = [servers.gateway(rig, LOOPBACK, rig.port + i) for i in (21, 22)]
    seeds = ",".join(rig.ledgers)
    with ExitStack() as stack:
        witness = stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
        for i, address in enumerate(rig.ledgers):
            port = int(address.split(":")[1])
            listen = f"{EVERY_ADDRESS if rig.apart else LOOPBACK}:{port}"
            ledger = [
                *(rig.launcher, "ledger", "--name", f"l{i}", "--listen", listen),
                *("--advertise", address),
                *("--data", rig.work / f"l{i}", "--witness", witness, *secrets),
                *("--seed", seeds, "--accounts", f"http://{accounts}/v1/settlements"),
            ]
            nodes.append(Server(port, ledger))
        for node in nodes + gateways:
            stack.enter_context(logged(rig, rig.other_cpus, node))
        decline = {"--no-archive"} & set(gavel(rig, "init", "--help").split())
        gavel(rig, "init", "--ledger", seeds, *secrets, *decline)
        urls = [f"http://{LOOPBACK}:{gateway.port}" for gateway in gateways]
        for url in urls:
            await_ready(url)
        yield Cluster(urls, f"http://{accounts}", token)


def storm(rig: Rig, cluster: Cluster, seed: int, gateways: int) -> Storm:
    """The gateway holds all the watchers, and takes the bids of one in `gateways`."""
    # The bidders keep time by the first gateway, which must share the watchers' clock.
    others = (cluster.gateways * gateways)[: gateways - 1]
    traces = Path(tempfile.mkdtemp(dir=rig.work))
    with under_test(rig, servers.gavel(rig)) as server:
        url = f"http://{rig.server_host}:{server.port}"
        await_ready(url)
        start = int(time.time()) + SECONDS_TO_CONNECT
        load = [
            *("load", "hot-lot", "--clients", "silent", "--seed", seed, "--watchers", 100),
            *("--start-at", f"{datetime.fromtimestamp(start, timezone.utc):%FT%TZ}"),
            *("--gateways", ",".join([*others, url])),
            *("--accounts", cluster.accounts, "--token-file", cluster.token),
        ]
        gavel(rig, *load, "--prepare")
        sale = f"load-{base36(start * 1000)}-hot"
        watch = json.dumps({"type": "watch", "sale": sale, "lot": "1"})
        with crowd(rig, server, "plain", "/v1/stream", watch) as watchers:
            kb_each = watchers.join(rig.watchers, server)
            if time.time() > start - SECONDS_TO_SETTLE - SECONDS_FOR_BIDDERS:
                raise SystemExit("peers: this machine is too busy to connect in time")
            gavel(rig, *load, "--part", "1/1", "--out", traces)
            used = memory(kb_each, server.resident_kb())
            changes = changes_in(traces)
            dues = {version: start * 10**9 + due for version, due in changes.items()}
            screens = watchers.report(dues)
        checked = gavel(rig, *load, "--merge", "--out", traces, "--json").splitlines()[-1]
    return Storm(screens, sorted(changes.values()), used, json.loads(checked))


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
