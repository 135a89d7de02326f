"""Promise 7 at a hammer, and at a gateway that is sick.

A gateway that falls sick holds its lease for another second at least, so a bid that it reads by
then is heard, or its bidder has 2 s to go elsewhere. Later, a client cannot know whether it has a
lease. It may then turn a bid away at once, but should not keep one while the lot closes.
"""

from collections.abc import Iterator
from typing import NamedTuple

from .clerk import CLERK
from .in_time import MARGIN_MS, Frozen, met_working_gateway
from .lost_time import LONG_MS, SLACK_MS
from .record import Attempt, SaleRecord
from .trace import too_late

LEASED_S = 1.0


class Missed(NamedTuple):
    """A copy that was read in time, of a bid that was refused as too late."""

    copy: Attempt
    ended: float

    @property
    def left_no_time(self) -> bool:
        return self.ended < self.copy.sent + (LONG_MS - MARGIN_MS) / 1000

    def __str__(self) -> str:
        early = (self.ended - self.copy.sent) * 1000
        return f"a bid sent {early:.0f} ms before bidding ended was too late: {self.copy}"


def _missed(record: SaleRecord) -> Iterator[Missed]:
    for copies, ended, in_time in too_late(record):
        yield from (Missed(c, ended) for c in copies if c.invited and c.read_by <= in_time)


def hammers_wait(record: SaleRecord, frozen: list[Frozen]) -> Iterator[str]:
    for miss in _missed(record) if record.terms["kind"] == "live" else ():
        copy = miss.copy
        if met_working_gateway(copy, frozen):
            if copy.settles or (copy.status == 503 and miss.left_no_time):
                yield str(miss)


def _was_serving(record: SaleRecord, time: Frozen) -> bool:
    before = [
        attempt
        for attempt in record.attempts
        if attempt.gateway == time.gateway and attempt.sender != CLERK and attempt.status != 422
        if attempt.invited and time.began - LEASED_S < attempt.done < time.began
    ]
    return bool(before) and all(attempt.settles for attempt in before)


def sickness_leaves_time(record: SaleRecord, frozen: list[Frozen]) -> Iterator[str]:
    for miss in _missed(record) if frozen else ():
        if miss.left_no_time and any(
            time.holds(miss.copy)
            and miss.copy.read_by < time.began + LEASED_S
            and _was_serving(record, time)
            for time in frozen
        ):
            yield str(miss)


def kept_bids(record: SaleRecord, frozen: list[Frozen]) -> Iterator[Missed]:
    """Those that a sick gateway neither got through nor turned away at once."""
    for miss in _missed(record) if frozen else ():
        copy = miss.copy
        at_once = not copy.settles and copy.done - copy.read_by < SLACK_MS / 1000
        if miss.left_no_time and not at_once and any(time.holds(copy) for time in frozen):
            yield miss
