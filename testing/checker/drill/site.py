"""Where a run's nodes and files are, and the command lines that follow from that."""

import sys
from dataclasses import dataclass, field
from pathlib import Path

from .geography import Geography
from .timetable import ACCOUNTS

PORTS = {
    "gateway": 8079,
    "broadcaster": 8099,
    "probe": 8170,
    "tap": 8178,
    ACCOUNTS: 8179,
    "ledger": 8179,
}
AUTHORITY = "ca.pem"
AUDIT = [sys.executable, "-m", "audit"]


@dataclass
class Site:
    hosts: dict[str, str]
    host: str
    gavel: Path
    secrets: Path
    token_file: Path
    disk: Path
    witness: Path
    work: Path
    out: Path
    old_gavel: Path | None = None
    gateways_have_tls: bool = False
    geography: Geography = field(default_factory=Geography)

    @property
    def here(self) -> list[str]:
        return [node for node, host in self.hosts.items() if host == self.host]

    @property
    def ledgers(self) -> list[str]:
        return [node for node in self.hosts if node.startswith("ledger")]

    @property
    def gateways(self) -> list[str]:
        return sorted(node for node in self.hosts if node.startswith("gateway"))

    @property
    def gateway_urls(self) -> list[str]:
        return [self.url(gateway) for gateway in self.gateways]

    @property
    def broadcaster_urls(self) -> list[str]:
        nodes = sorted(node for node in self.hosts if node.startswith("broadcaster"))
        return [f"https://{self.address(node)}" for node in nodes]

    @property
    def record(self) -> Path:
        return self.work / "record"

    @property
    def losing_replies(self) -> Path:
        return self.work / "losing-replies"

    @property
    def upgraded(self) -> Path:
        return self.work / "upgraded"

    @property
    def release(self) -> Path:
        """The command that this machine runs now."""
        return self.old_gavel if self.old_gavel and not self.upgraded.exists() else self.gavel

    def address(self, node: str) -> str:
        kind, _, number = node.partition("-")
        return f"{self.hosts[ACCOUNTS if node == 'tap' else node]}:{PORTS[kind] + int(number or 0)}"

    def url(self, node: str) -> str:
        is_secure = self.gateways_have_tls and node in self.gateways
        return f"{'https' if is_secure else 'http'}://{self.address(node)}"

    def command(self, node: str) -> list[object]:
        if node == "tap":
            relay = ["--listen", self.address(node), "--accounts", self.url(ACCOUNTS)]
            return [*AUDIT, "tap", self.out, *relay, "--lose-replies-while", self.losing_replies]
        kind = node.partition("-")[0]
        line = [self.release, kind, "--listen", self.address(node), "--secrets", self.secrets]
        line += self.geography.options(node)
        if kind == ACCOUNTS:
            return [*line, "--data", self.disk / node, "--plain-http"]
        if kind == "gateway":
            plain = [] if self.gateways_have_tls else ["--plain-http"]
            return [*line, "--name", node, "--ledger", self._seeds, *plain]
        if kind == "broadcaster":
            return [self.gavel, *line[1:], "--name", node, "--ledger", self._seeds, "--no-balancer"]
        line += ["--name", node, "--data", self.disk / node, "--witness", self.witness / node]
        line += ["--seed", self._seeds, "--accounts", f"{self.url('tap')}/v1/settlements"]
        return [*line, "--replicas", self.geography.replicas or len(self.ledgers)]

    def operator(self, *words: object) -> list[object]:
        return [self.release, *words, "--ledger", self._seeds, "--secrets", self.secrets]

    @property
    def client_options(self) -> list[object]:
        servers = ["--gateways", ",".join(self.gateway_urls), "--accounts", self.url(ACCOUNTS)]
        return [*servers, "--token-file", self.token_file]

    @property
    def _seeds(self) -> str:
        return ",".join(map(self.address, self.ledgers))
