"""This machine's Gavel processes, which outlive the command that starts them."""

import json
import os
import select
import shutil
import signal
import ssl
import subprocess
import time
import urllib.request
from contextlib import suppress
from pathlib import Path
from typing import Any

import store
from layout import ACCOUNTS_PORT, GATEWAY_PORT, LEDGER_PORT, MONITOR_PORT
from layout import Layout, address, gateway_urls, ledger_addresses, machine_of

FOUNDERS = 3
READY_SECONDS = 60
FRONTS = ("gateway", "broadcaster")
SERVERS = ("ledger", *FRONTS)


class Machine:
    def __init__(self, layout: Layout, secrets: Path, work: Path, out: Path):
        self.layout = layout
        self.host = layout.host
        self.given_secrets = secrets
        self.work = work / "fleet"
        # Ledger nodes keep notes beside it, which must go with their cluster.
        self.secrets = self.work / "secrets"
        self.witness = Path(f"/dev/shm/fleet-{self.host}")
        self.out = out
        self.founders = layout.ledgers[:FOUNDERS]

    @property
    def broadcasters(self) -> list[str]:
        """Those of the layout's gateways' machines that run one instead."""
        return self.recall("broadcasters").split()

    @property
    def role(self) -> str | None:
        roles = {
            "ledger": self.layout.ledgers,
            "broadcaster": self.broadcasters,
            "gateway": self.layout.gateways,
            "accounts": [self.layout.accounts],
        }
        return next((role for role, hosts in roles.items() if self.host in hosts), None)

    def recall(self, name: str) -> str:
        return (self.work / name).read_text().strip()

    def gavel(self, *words: object) -> str:
        command = [self.recall("launcher"), *map(str, words)]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout

    def install(
        self, launcher: Path, broadcasters: list[str], options: list[str], weed: Path | None
    ) -> None:
        self.remove()
        self.work.mkdir(parents=True)
        self.witness.mkdir()
        shutil.copy(self.given_secrets, self.secrets)
        (self.work / "launcher").write_text(str(launcher))
        (self.work / "broadcasters").write_text(" ".join(broadcasters))
        (self.work / "archive").write_text(store.ARCHIVE if weed else "")
        if self.role in SERVERS:
            self.gavel("prepare")
        if self.role == "ledger":
            admin = ["--role", "admin", "--house", "h1", "--secrets", self.secrets]
            (self.work / "admin-token").write_text(self.gavel("token", "fleet", *admin))
        if weed and self.role == "accounts":
            store.start(weed, self.host, self.work / "store")
        for name in ("ca", "metrics-token"):
            (self.work / name).write_text(self.gavel(name, "--secrets", self.secrets))
        if self.role:
            words = [str(word) for pair in self.options().items() for word in pair]
            if self.role in FRONTS:
                words += ["--no-balancer"]
            if self.host in (broadcasters or self.layout.gateways):
                words += options
            (self.work / "options").write_text("\n".join(words))

    def options(self) -> dict[str, object]:
        seeds = ledger_addresses(self.founders)
        options: dict[str, object] = {"--secrets": self.secrets}
        if self.role == "accounts":
            listen = f"{self.host}:{ACCOUNTS_PORT}"
            return options | {"--listen": listen, "--data": self.work / "data", "--ledger": seeds}
        cell = self.layout.cell()
        options["--name"] = self.host.replace(":", "-")
        if len(self.layout.cells) > 1:
            options["--cell"] = f"c{self.layout.cells.index(cell) + 1}"
        if self.role == "ledger":
            if archive := self.recall("archive"):
                options["--archive"] = archive
            return options | {
                "--listen": address(self.host, LEDGER_PORT),
                "--monitor": address(self.host, MONITOR_PORT),
                "--zone": "abc"[cell.ledgers.index(self.host) % 3],
                "--data": self.work / "data",
                "--witness": self.witness,
                "--seed": seeds,
                "--accounts": f"https://{self.layout.accounts}:{ACCOUNTS_PORT}/v1/settlements",
            }
        if self.role == "gateway":
            options["--peer"] = gateway_urls(
                [g for g in cell.gateways if g not in self.broadcasters]
            )
        return options | {
            "--listen": address(self.host, GATEWAY_PORT),
            "--advertise": gateway_urls([self.host]),
            "--ledger": seeds,
        }

    def found(self) -> None:
        self.start()
        if self.host == self.founders[0]:
            seeds = ledger_addresses(self.founders)
            # 0.6.0 has no such option.
            known = "--no-archive" in self.gavel("init", "--help")
            option = ["--no-archive"] * (known and not self.recall("archive"))
            self.gavel("init", "--ledger", seeds, "--secrets", self.secrets, *option)

    def start(self) -> None:
        command = [self.recall("launcher"), str(self.role), f"@{self.work / 'options'}"]
        with open(self.out / f"{self.role}.log", "a") as log:
            node = subprocess.Popen(
                command,
                env=self.environment(),
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        (self.work / "pid").write_text(str(node.pid))

    def environment(self) -> dict[str, str]:
        """A gateway or broadcaster that shares its machine runs as on one of two cores."""
        shared = [h for h in self.layout.hosts if machine_of(h) == machine_of(self.host)][1:]
        two = {"GAVEL_CORES": "2", "GAVEL_JAVA_OPTS": "-XX:ActiveProcessorCount=2"}
        cores = two if shared and self.role in FRONTS else {}
        return cores | dict(os.environ) | store.environment(self.layout.accounts)

    def pid(self) -> int | None:
        """The node's, unless it has ended."""
        with suppress(OSError):
            pid = int(self.recall("pid"))
            if str(self.work / "options") in Path(f"/proc/{pid}/cmdline").read_text():
                return pid
        return None

    def signal(self, number: int) -> None:
        if pid := self.pid():
            os.kill(pid, number)

    def kill(self) -> None:
        """Returns once its last thread has ended, and so its port is free."""
        if pid := self.pid():
            process = os.pidfd_open(pid)
            os.kill(pid, signal.SIGKILL)
            select.select([process], [], [])
            os.close(process)

    def remove(self) -> None:
        self.kill()
        store.stop(self.work / "store")
        for folder in (self.work, self.witness):
            shutil.rmtree(folder, ignore_errors=True)

    def get(self, path: str) -> str:
        port = GATEWAY_PORT if self.role in FRONTS else MONITOR_PORT
        return self.fetch(f"https://{address(self.host, port)}{path}", "metrics-token")

    def fetch(self, url: str, token: str) -> str:
        request = urllib.request.Request(
            url, headers={"Authorization": "Bearer " + self.recall(token)}
        )
        trust = ssl.create_default_context(cafile=self.work / "ca")
        direct = urllib.request.ProxyHandler({})
        opener = urllib.request.build_opener(direct, urllib.request.HTTPSHandler(context=trust))
        with opener.open(request, timeout=2) as answer:
            return str(answer.read().decode())

    def await_ready(self, check: str = "/readyz") -> bool:
        deadline = time.monotonic() + READY_SECONDS
        while self.role in SERVERS:
            with suppress(OSError):
                self.get(check)
                break
            if time.monotonic() > deadline:
                return False
            time.sleep(0.2)
        return True

    def status(self) -> Any:
        cluster = ["--ledger", ledger_addresses(self.founders), "--secrets", self.secrets]
        return json.loads(self.gavel("status", "--json", *cluster))
