"""Changes of owner, from the ledgers' logs. The API does not tell a hand-over from a failover."""

import re
from pathlib import Path
from typing import NamedTuple

from .lost_time import SLACK_MS
from .record import millis

HAND_OVER_S = 2
EVENT = re.compile(r'time=(\S+) .* msg="(owning|handing over)" shard="(\d+)"(?: to="(.*?)")?')
FAILOVER = re.compile(r"after the failover of shard (\d+) in Silence\(began=(\d+), ended=(\d+)\)")


class Takeover(NamedTuple):
    at: float
    shard: int
    node: str
    planned: bool


def takeovers(logs: dict[str, str]) -> list[Takeover]:
    """Reads the ledgers' logs, by name."""
    events = [
        (millis(at) / 1000, int(shard), what, heir or node)
        for node, log in logs.items()
        for at, what, shard, heir in EVENT.findall(log)
    ]
    offers = [(at, shard, node) for at, shard, what, node in events if what != "owning"]

    def planned(at: float, shard: int, node: str) -> bool:
        return any((s, n) == (shard, node) and -0.1 < at - t < HAND_OVER_S for t, s, n in offers)

    found = [(at, shard, node) for at, shard, what, node in sorted(events) if what == "owning"]
    return [Takeover(*one, planned(*one)) for one in found]


def takeovers_under(folder: Path) -> list[Takeover]:
    return takeovers({log.stem: log.read_text() for log in folder.rglob("ledger-*.log")})


def without_hand_overs(found: list[str], changes: list[Takeover]) -> list[str]:
    """Leaves out each violation that took nothing but planned hand-overs for a failover."""

    def mistaken(sentence: str) -> bool:
        if not (claim := FAILOVER.search(sentence)):
            return False
        shard, began, ended = map(int, claim.groups())
        during = [
            change.planned
            for change in changes
            if change.shard == shard and began - SLACK_MS <= change.at * 1000 <= ended + SLACK_MS
        ]
        return bool(during) and all(during)

    return [sentence for sentence in found if not mistaken(sentence)]
