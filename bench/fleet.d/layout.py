"""Which machine does what."""

import json
from dataclasses import dataclass
from pathlib import Path

GATEWAY_PORT = 8080
STORE_PORT = 8170
ACCOUNTS_PORT = 8179
LEDGER_PORT = 8180
MONITOR_PORT = 8181
BARRIER_PORT = 8190
FLOOR_PORT = 8191


@dataclass(frozen=True)
class Cell:
    ledgers: list[str]
    gateways: list[str]


@dataclass(frozen=True)
class Evening:
    """The machines of one `gavel load`."""

    bidders: list[str]
    watchers: list[str]

    @property
    def judge(self) -> str:
        return self.bidders[0]


class Layout:
    def __init__(self, file: Path, host: str):
        described = json.loads(file.read_text())
        self.file = file
        self.host = host
        self.accounts: str = described["accounts"]
        self.cells = [Cell(**cell) for cell in described["cells"]]
        self.evenings = [Evening(**evening) for evening in described["evenings"]]
        self.ledgers = [name for cell in self.cells for name in cell.ledgers]
        self.gateways = [name for cell in self.cells for name in cell.gateways]
        self.bidders = [name for evening in self.evenings for name in evening.bidders]
        self.watchers = [name for evening in self.evenings for name in evening.watchers]
        self.hosts = {self.accounts, *self.ledgers, *self.gateways, *self.bidders, *self.watchers}
        if host not in self.hosts:
            raise SystemExit(f"{file} does not name {host}")

    def last_of_each_cell(self, count: int) -> list[str]:
        return [name for cell in self.cells for name in cell.gateways[len(cell.gateways) - count :]]

    def roles(self, broadcasters: list[str]) -> dict[str, list[str]]:
        return {
            "ledgers": self.ledgers,
            "gateways": [name for name in self.gateways if name not in broadcasters],
            "broadcasters": broadcasters,
            "bidders": self.bidders,
            "watchers": self.watchers,
        }

    def gateways_of(self, evening: Evening) -> list[str]:
        """Its equal share of them."""
        number, gateways, evenings = (
            self.evenings.index(evening),
            len(self.gateways),
            len(self.evenings),
        )
        return self.gateways[number * gateways // evenings : (number + 1) * gateways // evenings]

    def cell(self) -> Cell:
        return next(cell for cell in self.cells if self.host in cell.ledgers + cell.gateways)


def machine_of(host: str) -> str:
    return host.partition(":")[0]


def address(host: str, port: int) -> str:
    """A host such as m1:8280 shares the machine m1, with all its ports 200 higher."""
    machine, _, first_port = host.partition(":")
    return f"{machine}:{int(first_port or GATEWAY_PORT) + port - GATEWAY_PORT}"


def gateway_urls(hosts: list[str]) -> str:
    return ",".join(f"https://{address(host, GATEWAY_PORT)}" for host in hosts)


def ledger_addresses(hosts: list[str]) -> str:
    return ",".join(address(host, LEDGER_PORT) for host in hosts)
