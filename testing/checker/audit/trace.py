"""Finds the cause of each timely bid that did not count, and of each error that came late.

The checks of promise 7 pass a bid unless it was certainly read in time. This starts from the other
side: every copy that was sent in time needs a reason, and one with none is `UNTRACED`.
"""

import re
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from .clerk import CLERK
from .in_time import MARGIN_MS, Frozen, server_ahead_s
from .lost_time import LONG_MS, SLACK_MS
from .record import REFUSED, USE_GATEWAY, Attempt, Json, SaleRecord, millis

LOST, SLOW = "timely bids lost", "errors over 3 s"
UNTRACED = "untraced"
STRUCK = "its gateway was struck"
ERROR_S = 3
RETRY_S = (LONG_MS - MARGIN_MS) / 1000
LEASE = re.compile(
    r"time=(\S+) .* msg=\"(a gateway's lease expired|revoked a gateway's lease|"
    r"a gateway regained its lease)\" shard=\"(\d+)\" gateway=\"(.*?)\""
)


class Trace(NamedTuple):
    kind: str
    cause: str
    shard: int
    gateway: int
    sent: float
    ended: float  # When bidding ended, or the error came.
    detail: str


class LeaseChange(NamedTuple):
    at: float
    shard: int
    gateway: str
    is_held: bool


def too_late(record: SaleRecord) -> Iterator[tuple[list[Attempt], float, float]]:
    """The copies of each bid that was refused as too late, when bidding ended, and by when a copy
    was in time. A hammer need not wait for what is read after the clerk has sent it."""
    keys, ahead = record.attempts_by_key(), server_ahead_s(record)
    for lot, events in record.histories.items():
        last: Json = record.close_of(lot) or {}
        for event in events:
            is_passed = (event["type"], event["status"]) == ("closed", "passed")
            if event["type"] == "hammered" or is_passed:
                last = event
            elif last and event.get("code") in ("closed", "hammered"):
                ended = millis(last.get("ends_at") or last["at"]) / 1000 - ahead
                hammer = keys.get((CLERK, last.get("key", "")))
                copies = keys.get((event["bidder"], event["key"]), [])
                yield (
                    [copy for copy in copies if copy.amount == event["amount"]],
                    ended,
                    (hammer[0].sent if hammer else ended) - MARGIN_MS / 1000,
                )


def _was_followed(record: SaleRecord, copy: Attempt, in_time: float) -> bool:
    """Whether its stream sent more, too late, before it was answered."""
    later = [each.sent for each in record.attempts if each.stream == copy.stream]
    later += [each.asked or 0 for each in record.sightings if each.stream == copy.stream]
    return bool(copy.stream) and any(in_time < sent < copy.done for sent in later)


def _why_lost(
    record: SaleRecord, copy: Attempt, ended: float, in_time: float, frozen: list[Frozen]
) -> str:
    if copy.body == REFUSED:
        return "its gateway was down"
    if copy.status == USE_GATEWAY or not copy.invited:
        return "its broadcaster took no bids"
    if not copy.settles and copy.done <= ended - RETRY_S:
        return "its retry had 1.9 s"
    is_stalled = any(time.stops(copy) for time in frozen)
    is_brief = copy.settles and copy.done - copy.sent < SLACK_MS / 1000
    if is_stalled and is_brief and _was_followed(record, copy, in_time):
        return "more input followed it in a stall of under 0.5 s"
    if copy.found_no_lease or any(time.holds(copy) for time in frozen):
        return STRUCK
    if copy.written and copy.written > in_time:
        return "its connection opened too late"
    return UNTRACED


def traces(record: SaleRecord, frozen: list[Frozen]) -> Iterator[Trace]:
    shard = next((int(note.lot) for note in record.notes if note.what == "owner"), -1)
    for copies, ended, in_time in too_late(record):
        timely = (copy for copy in copies if copy.sent <= in_time)
        causes = [(copy, _why_lost(record, copy, ended, in_time, frozen)) for copy in timely]
        if causes:
            copy, cause = max(reversed(causes), key=lambda c: (c[1] == UNTRACED, c[1] == STRUCK))
            detail = f"sent {(ended - copy.sent) * 1000:.0f} ms before the end: {copies}"
            yield Trace(LOST, cause, shard, copy.gateway, copy.sent, ended, detail)
    for copy in record.attempts:
        took = copy.done - copy.sent
        if took > ERROR_S and not copy.settles and copy.status != 422:
            awake = took - sum(time.stops(copy) for time in frozen)
            cause = "its gateway was frozen" if awake <= ERROR_S else UNTRACED
            detail = f"after {took * 1000:.0f} ms: {copy}"
            yield Trace(SLOW, cause, shard, copy.gateway, copy.sent, copy.done, detail)


def lease_changes(logs: list[Path]) -> list[LeaseChange]:
    return sorted(
        LeaseChange(millis(at) / 1000, int(shard), gateway, "regained" in what)
        for log in logs
        for at, what, shard, gateway in LEASE.findall(log.read_text())
    )


def by_the_logs(trace: Trace, name: str, changes: list[LeaseChange]) -> Trace:
    """Being struck excuses nothing, unless the owner had ended that gateway's lease."""
    if trace.cause != STRUCK:
        return trace
    own = [change for change in changes if (change.shard, change.gateway) == (trace.shard, name)]
    before = [change for change in own if change.at <= trace.sent]
    if before and not before[-1].is_held:
        return trace._replace(cause="its gateway had lost the lease")
    if any(not c.is_held and trace.sent < c.at <= trace.ended - RETRY_S for c in own):
        return trace._replace(cause="its gateway lost the lease, and the lot stayed open for 1.9 s")
    return trace._replace(cause=UNTRACED)
