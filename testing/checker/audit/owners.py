"""Changes of owner, from the ledgers' logs. The API does not tell a hand-over from a failover."""

import re
from collections.abc import Iterator
from itertools import product
from pathlib import Path
from typing import NamedTuple

from .lost_time import LONG_MS, MAX_WAIT_MS, SLACK_MS, STAMP_MS, Outage, Silence, end_after, outages
from .record import Json, SaleRecord, millis

HAND_OVER_S = 2
SEEN_S = 3  # By then a client has seen the new owner, unless the log's clock was wrong.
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


def owners_and_ends(record: SaleRecord) -> Json:
    """What the checks below need of a sale. The logs may be on another machine."""
    ends = [(record.close_of(lot) or {}).get("ends_at") for lot in record.lots]
    return {
        "owners": [(n.at, int(n.lot), n.who) for n in record.notes if n.what == "owner"],
        "ends": [millis(end) for end in ends if end],
        "outages": list(outages(record)),
        "pauses": record.pauses,
    }


def _may_be_paused(sale: Json, since_ms: float, until_ms: float) -> bool:
    """No gap moves a paused sale. A pause may begin before its answer, and end after its resume
    was sent."""
    return any(
        began * 1000 - MAX_WAIT_MS < until_ms and since_ms < ended * 1000 + MAX_WAIT_MS
        for began, ended in sale["pauses"]
    )


def failovers_leave_time(sales: list[Json], changes: list[Takeover]) -> Iterator[str]:
    """No lot ends in the 2 s after a failover, however short it was or close to another."""
    for sale, change in product(sales, changes):
        if change.planned or _may_be_paused(sale, change.at * 1000, change.at * 1000):
            continue
        if any(
            (shard, node) == (change.shard, change.node) and 0 <= at - change.at < SEEN_S
            for at, shard, node in sale["owners"]
        ):
            for end in sale["ends"]:
                if 0 <= (left := end - change.at * 1000) < LONG_MS - STAMP_MS:
                    yield f"a lot ended {left:.0f} ms after {change}"


def _single_gap(outage: Outage, sale: Json, changes: list[Takeover]) -> Silence | None:
    """What one gap must have covered, unless the outage may have been several."""
    shards = {shard for _, shard, _ in sale["owners"]}
    during = [
        change
        for change in changes
        if change.shard in shards and outage.since < change.at * 1000 < outage.ended + SLACK_MS
    ]
    if not during:
        return Silence(outage.since + STAMP_MS, outage.shut_until - STAMP_MS)
    if len(during) > 1 or during[0].planned or outage.gateways_away:
        return None
    owned = min(outage.ended, round(during[0].at * 1000))
    return Silence(outage.since + STAMP_MS, owned - STAMP_MS)


def outages_are_given_back_whole(sales: list[Json], changes: list[Takeover]) -> Iterator[str]:
    for sale in sales:
        for outage in map(Outage._make, sale["outages"]):
            if _may_be_paused(sale, outage.since, outage.ended):
                continue
            gap = _single_gap(outage, sale, changes)
            if gap and gap.length >= LONG_MS and outage.old <= end_after(gap, 0):
                if (short := end_after(gap, outage.old) - outage.new) > 0:
                    yield f"after {gap}, the first lot ends {short} ms too soon: {outage}"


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
