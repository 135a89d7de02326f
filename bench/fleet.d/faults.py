"""Faults that strike half-way through a storm's bids."""

import json
import shutil
import signal
import time
from dataclasses import dataclass
from typing import Callable

from counters import sleep_until
from layout import gateway_urls
from machine import SERVERS, Machine

OWNER_ASKED_SECONDS = 4.5


def owns(machine: Machine, sale: str) -> bool:
    if machine.role != "ledger":
        return False
    gateway = gateway_urls(machine.layout.roles(machine.broadcasters)["gateways"][:1])
    owner = json.loads(machine.fetch(f"{gateway}/v1/sales/{sale}/owner", "admin-token"))
    return f'"{machine.host}"' in json.dumps(owner["node"])


def is_last_gateway(machine: Machine, sale: str) -> bool:
    return machine.host == machine.layout.roles(machine.broadcasters)["gateways"][-1]


def is_in_zone(machine: Machine, sale: str) -> bool:
    fronts = machine.host in machine.broadcasters[2::3] or is_last_gateway(machine, sale)
    return fronts or owns(machine, sale)


def killed_for(seconds: float) -> Callable[[Machine], None]:
    def suffer(machine: Machine) -> None:
        machine.kill()
        time.sleep(seconds)
        machine.start()

    return suffer


def frozen(machine: Machine) -> None:
    machine.signal(signal.SIGSTOP)
    time.sleep(8)
    machine.signal(signal.SIGCONT)


def rebooted(machine: Machine) -> None:
    """A reboot empties the witness's folder."""
    machine.kill()
    shutil.rmtree(machine.witness)
    machine.witness.mkdir()
    machine.start()


@dataclass(frozen=True)
class Fault:
    hits: Callable[[Machine, str], bool]
    suffer: Callable[[Machine], None]


FAULTS = {
    "kill-owner": Fault(owns, killed_for(10)),
    "pause-owner": Fault(owns, frozen),
    "gateway": Fault(is_last_gateway, killed_for(40)),
    "zone": Fault(is_in_zone, killed_for(40)),
    "power-cut": Fault(lambda machine, _: machine.role == "ledger", rebooted),
    "restart-all": Fault(lambda machine, _: machine.role in SERVERS, rebooted),
}


def strike(machine: Machine, name: str, sale: str, moment: float) -> None:
    sleep_until(moment - OWNER_ASKED_SECONDS)
    if FAULTS[name].hits(machine, sale):
        sleep_until(moment)
        with open(machine.out / f"{machine.role}.log", "a") as log:
            print(f"bench/fleet: {name} at {time.strftime('%T')}, {time.time():.3f}", file=log)
        FAULTS[name].suffer(machine)
