"""Promise 7: a bid that a working gateway read 100 ms or more before the end is not too late.

A client cannot see when its bid was read. A `closed` refusal says so in `received_at`, and a 503
was read no later than it came back, or than the answer to a ping behind it. Only if the refusal does
not say is a bid taken to have been read when it was written. Any other bid that was made in time
needs an excuse that the promise names.
"""

import json
from bisect import bisect_right
from collections.abc import Iterator
from statistics import median
from typing import NamedTuple

from .clerk import CLERK
from .lost_time import LONG_MS, SLACK_MS
from .promises import CLOCK_TOLERANCE_MS
from .record import NO_ANSWER, Attempt, Json, Note, SaleRecord, millis

MARGIN_MS = 100
PROMPT_S = 1.0
SHORT_S = 0.5  # Gavel notices any longer stall, or wait at a door.
TO_FIND_ANOTHER_S = 2.0
SLOW_RETRY_S = 1.8  # The 2 s for which a 503 holds a lot open, less the margin and the journeys.


class Frozen(NamedTuple):
    """A time in which a gateway, known by its place in the list, was not working."""

    gateway: int
    began: float
    ended: float
    stopped: bool = True  # Otherwise it ran, but was sick.

    def stops(self, attempt: Attempt) -> float:
        """For how many seconds of the attempt the gateway could do nothing."""
        overlap = min(attempt.done, self.ended) - max(attempt.sent, self.began)
        return overlap if self.stopped and self.holds(attempt) else 0

    def holds(self, attempt: Attempt) -> bool:
        overlaps = attempt.sent < self.ended and attempt.done > self.began
        return attempt.gateway == self.gateway and overlaps


def met_working_gateway(attempt: Attempt, frozen: list[Frozen]) -> bool:
    is_leased = attempt.invited and not attempt.found_no_lease
    return is_leased and not any(time.holds(attempt) for time in frozen)


class Refused(NamedTuple):
    """A bid that was refused as `closed`. Its lot's last end is given by both clocks."""

    copies: list[Attempt]
    working: list[Attempt]  # The copies that a working gateway answered with that, or with a 503.
    end_ms: int
    end: float

    def early(self, at: float | None) -> bool:
        return at is not None and at <= self.end - MARGIN_MS / 1000


def _offsets(record: SaleRecord) -> tuple[list[float], list[float]]:
    """A stamp lies between a bid's first sending and its answer. So each bid bounds, from above and
    from below, how far the server's clock was ahead of the client's.

    But a bid that an end overtakes on its way is stamped with its date, which a long link makes early.
    """
    above, below = [], []
    ends = {
        lot: {millis(event["ends_at"]) / 1000 for event in events if event.get("ends_at")}
        for lot, events in record.histories.items()
    }
    for (sender, _), copies in record.attempts_by_key().items():
        answer = next((copy for copy in copies if copy.settles), None)
        if sender != CLERK and answer:
            stamp = (millis(json.loads(answer.body)["at"]) + 1) / 1000
            took = answer.done - copies[0].sent
            if not any(stamp <= end <= stamp + took for end in ends[answer.lot]):
                above.append(stamp - copies[0].sent)
            below.append(stamp - answer.done)
    return above, below


def server_ahead_s(record: SaleRecord) -> float:
    """At most. The quickest bid shows it, unless a clock jumped, and then some answer shows more."""
    above, below = _offsets(record)
    return max([min(above, default=0), *below])


def _server_least_ahead_s(record: SaleRecord) -> float:
    """At least, for most of the run. A few stamps that are too early cannot move this."""
    return median(_offsets(record)[1] or [0])


def stamps_are_not_ahead(record: SaleRecord) -> Iterator[str]:
    """The checks below allow for the server's clock, so a jump in it would blind them."""
    if (ahead := max(_offsets(record)[1], default=0) * 1000) > CLOCK_TOLERANCE_MS:
        yield f"a bid was stamped {ahead:.0f} ms after its answer came, by the client's clock"


def _refused(record: SaleRecord, frozen: list[Frozen]) -> Iterator[Refused]:
    ahead = server_ahead_s(record)
    closes = {lot: record.close_of(lot) or {} for lot in record.lots}
    for (sender, _), copies in record.attempts_by_key().items():
        end = closes[copies[0].lot].get("ends_at")
        answers = [c for c in copies if c.status == 503 or (c.status == 409 and c.code == "closed")]
        if end and sender != CLERK and any(copy.settles for copy in answers):
            working = [copy for copy in answers if met_working_gateway(copy, frozen)]
            yield Refused(copies, working, millis(end), millis(end) / 1000 - ahead)


def _received_ms(attempt: Attempt) -> int | None:
    stamp = json.loads(attempt.body).get("received_at")
    return millis(stamp) if stamp else None


def _owed_time(bid: Refused, shed: Attempt) -> bool:
    """Only a 503 near the end must move it, and a bidder who then dawdles is owed nothing."""
    retried = any(shed.sent < copy.sent <= shed.done + PROMPT_S for copy in bid.copies)
    return retried and shed.done > bid.end - (LONG_MS - SLACK_MS) / 1000


def _read_in_time(bid: Refused, copy: Attempt) -> bool:
    if copy.status == 503 and not _owed_time(bid, copy):
        return False
    if bid.early(copy.pong):
        return True
    if not any(_received_ms(answer) for answer in bid.copies if answer.settles):
        return bid.early(copy.written)
    if copy.settles and (received := _received_ms(copy)):
        return bid.early(copy.sent) and received <= bid.end_ms - MARGIN_MS
    return bid.early(copy.done)


def bids_in_time_are_heard(record: SaleRecord, frozen: list[Frozen]) -> Iterator[str]:
    for bid in _refused(record, frozen):
        copy = next((copy for copy in bid.working if _read_in_time(bid, copy)), None)
        if copy:
            early = (bid.end - copy.sent) * 1000
            yield f"a bid sent {early:.0f} ms before the end was refused as closed: {copy}"


def _excuse(bid: Refused, frozen: list[Frozen], stalls: list[Note]) -> str | None:
    """Why a bid that was made in time may have lost, if promise 7 leaves that out."""
    deadline, made = bid.end - MARGIN_MS / 1000, bid.copies[0].sent
    timely = [copy for copy in bid.copies if copy.sent <= deadline]
    failed = [c for c in timely if not met_working_gateway(c, frozen)]

    def within(began: float, ended: float) -> float:
        return max(0, min(ended, deadline) - max(began, made))

    waited = deadline - made - sum(within(stall.at, stall.at + stall.value) for stall in stalls)
    retried = min((copy.sent for copy in bid.copies if copy.sent > deadline), default=deadline)
    if any(copy.status == 429 for copy in timely):
        return "rate limit"
    if retried - max(copy.done for copy in timely) > SLOW_RETRY_S:
        return "slow retry"
    if waited < SHORT_S:
        return "short delay"
    if any(copy.stream and copy.written is None for copy in timely):
        return "own backlog"
    # These bidders send no copies, so they stay for as long as such a gateway holds them.
    waited -= sum(within(copy.sent, copy.done) for copy in failed)
    if waited < TO_FIND_ANOTHER_S and (failed or any(c.status == NO_ANSWER for c in timely)):
        return "failed gateway"
    return None


def timely_refusals(
    record: SaleRecord, frozen: list[Frozen]
) -> Iterator[tuple[Refused, str | None]]:
    """Each bid that was made in time and not shown to have been read in time, with any excuse."""
    stalls = [note for note in record.notes if note.what == "stall"]
    for bid in _refused(record, frozen):
        if bid.early(bid.copies[0].sent) and not any(_read_in_time(bid, c) for c in bid.working):
            yield bid, _excuse(bid, frozen, stalls)


def no_bidder_is_kept_out(record: SaleRecord, frozen: list[Frozen]) -> Iterator[str]:
    for bid, excuse in timely_refusals(record, frozen):
        if not excuse:
            early = (bid.end - bid.copies[0].sent) * 1000
            yield f"a bid made {early:.0f} ms before the end was refused as closed: {bid.copies}"


def refusals_leave_time(record: SaleRecord, frozen: list[Frozen]) -> Iterator[str]:
    """After a 503 the lot stays open for 2 s more, whether or not the bid is sent again."""
    most, least = server_ahead_s(record), _server_least_ahead_s(record)
    ends = {lot: (record.close_of(lot) or {}).get("ends_at") for lot in record.lots}
    for attempt in record.attempts:
        if attempt.status != 503 or attempt.sender == CLERK:
            continue
        last = ends[attempt.lot]
        if not last or not met_working_gateway(attempt, frozen):
            continue
        events = record.histories[attempt.lot]
        known = bisect_right(events, (attempt.sent + least) * 1000, key=lambda e: millis(e["at"]))
        end = millis(events[max(0, known - 1)]["ends_at"])
        refused = max(attempt.sent, attempt.done - SLACK_MS / 1000)
        left = millis(last) - (refused + least) * 1000
        if (attempt.done + most) * 1000 <= end - MARGIN_MS and left < LONG_MS - MARGIN_MS:
            yield f"a lot ended {left:.0f} ms after {attempt}"


def pauses_in_time_count(record: SaleRecord, frozen: list[Frozen]) -> Iterator[str]:
    """No answer says when a pause was read, so its gateway is allowed the margin again for that."""
    most, least = server_ahead_s(record), _server_least_ahead_s(record)
    ends = {lot: (record.close_of(lot) or {}).get("ends_at") for lot in record.lots}
    for answered, resumed in record.pauses:
        copies = [n for n in record.notes if n.what == "pause_written" and n.value == answered]
        if not copies or any(
            int(copy.who) == time.gateway and copy.at < time.ended and answered > time.began
            for copy in copies
            for time in frozen
        ):
            continue
        written = (min(copy.at for copy in copies) + most) * 1000
        for lot, end in ends.items():
            if end and written + 2 * MARGIN_MS <= millis(end) < (resumed + least) * 1000:
                yield f"lot {lot} ended {millis(end) - written:.0f} ms after a pause was sent"


def _end_before(record: SaleRecord, before: Json, bid: Json) -> int:
    """The latest end that an accepted bid can have met, before its own soft close."""
    end = millis(bid["ends_at"])
    its_own = end == millis(bid["at"]) + record.terms["soft_close_ms"]
    return millis(before["ends_at"]) if its_own and bid["version"] <= before["version"] + 1 else end


def late_bids_lose(record: SaleRecord) -> Iterator[str]:
    """By the client's clock, so whatever the bid's stamp says."""
    keys, ahead = record.attempts_by_key(), _server_least_ahead_s(record)
    for events in record.histories.values():
        for before, bid in zip(events, events[1:]):
            copies = keys.get((bid.get("bidder", ""), bid.get("key", "")))
            if copies and bid["type"] == "bid_accepted" and bid.get("ends_at"):
                late = (copies[0].sent + ahead) * 1000 - _end_before(record, before, bid)
                if late > MARGIN_MS:
                    yield f"a bid sent {late:.0f} ms after the end was accepted: {bid}"


def late_refusals(record: SaleRecord, frozen: list[Frozen]) -> Iterator[float]:
    """When each bid was written that was in time by that alone, and was refused as `closed`."""
    for bid in _refused(record, frozen):
        first = min((copy.written for copy in bid.working if copy.written), default=None)
        if first and bid.early(first):
            yield first
