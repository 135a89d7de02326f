"""How much time an outage gives back.

A gap has no event. But bids never stop, so it shows as a silence in a sale's history, which begins
a little before the gap and ends a little after it. Or, if the sale went on deciding some bids, it
shows as trouble: others that waited or were turned away.
"""

from collections.abc import Iterator
from typing import NamedTuple

from .record import NO_ANSWER, Json, SaleRecord, millis

LONG_MS = 2000
NOTICEABLE_MS = 300
WAIT_MS = 50
STAMP_MS = 100  # A bid may be stamped this long before a gap that it follows has ended.
FINAL_MS = 80  # Ends become final up to this long after the oldest bid that has no answer.
MAX_WAIT_MS = 3000  # By then a bid has its answer, or its gateway no longer holds any end.
MAX_GRACE_MS = 120_000
SLACK_MS = 500
RECONNECT_MS = 1500  # Gateways may reach a new owner this long after its first entry.


class Silence(NamedTuple):
    began: int
    ended: int

    @property
    def length(self) -> int:
        return self.ended - self.began


class Move(NamedTuple):
    """A lot's end at two events in a row, and the end that the second would give by itself."""

    lot: str
    since: int
    until: int
    old: int
    new: int
    unaided: int
    versions: int  # Those that the second event did not make.


class Outage(NamedTuple):
    """A long silence as bidders met it, and the end of the first lot before and after."""

    since: int  # When the first bid was sent into it.
    shut_until: int  # Every gateway failed a bid that was sent this late.
    ended: int
    gateways_away: bool
    old: int
    new: int


def silences(record: SaleRecord, *unheard: str) -> list[Silence]:
    """Events of the `unheard` types do not end one."""
    events = (event for events in record.histories.values() for event in events)
    skipped = ("lot_created", *unheard)
    stamps = sorted(millis(event["at"]) for event in events if event["type"] not in skipped)
    return [Silence(a, b) for a, b in zip(stamps, stamps[1:]) if b - a >= NOTICEABLE_MS]


def _moves(record: SaleRecord, lot: str, events: list[Json]) -> Iterator[Move]:
    # A pause moves ends only when it is over, and either refusal may come during one.
    events = [event for event in events if event.get("code") not in ("paused", "abandoned")]
    for before, after in zip(events, events[1:]):
        if before["status"] == "open" and before.get("ends_at"):
            old, at = millis(before["ends_at"]), millis(after["at"])
            repriced = after["price"] != before["price"]
            soft = at + record.terms["soft_close_ms"] if repriced else 0
            versions = (
                after["version"] - before["version"] - (repriced or after["type"] == "closed")
            )
            new = millis(after["ends_at"])
            if after["type"] == "extended":
                soft, versions = new, versions - 1
            yield Move(lot, millis(before["at"]), at, old, new, max(old, soft), versions)


def _all_moves(record: SaleRecord) -> list[Move]:
    return [m for lot, events in record.histories.items() for m in _moves(record, lot, events)]


def extensions(record: SaleRecord) -> list[Move]:
    """The moves that no bid made."""
    return [move for move in _all_moves(record) if move.new > move.unaided]


def _troubles(record: SaleRecord) -> list[Silence]:
    spans: list[Silence] = []
    for attempt in sorted(record.attempts, key=lambda attempt: attempt.sent):
        began, ended = round(attempt.sent * 1000), round(attempt.done * 1000)
        if attempt.status in (NO_ANSWER, 503) or ended - began >= WAIT_MS:
            if spans and began - spans[-1].ended < SLACK_MS:
                began, ended = spans[-1].began, max(ended, spans.pop().ended)
            spans.append(Silence(began, ended))
    return spans


def _was_first_in_a_short_gap(move: Move) -> bool:
    return move.since <= move.new - LONG_MS <= move.until + STAMP_MS


def _kept_its_place(move: Move, moved: list[Move]) -> bool:
    """A short gap moves a sale's later lots as far as its first."""
    return move.new - move.unaided <= sum(
        first.new - first.old
        for first in moved
        if _was_first_in_a_short_gap(first)
        and move.since <= first.new - LONG_MS <= move.until + STAMP_MS
    )


def _explained(move: Move, quiet: list[Silence], troubles: list[Silence]) -> bool:
    if _was_first_in_a_short_gap(move):
        return True
    if any(gap.length >= LONG_MS and move.since <= gap.began < move.until for gap in quiet):
        return True
    near = [
        t for t in troubles if t.began < move.until + SLACK_MS and t.ended > move.since - LONG_MS
    ]
    return move.new - move.old <= sum(2 * trouble.length + LONG_MS + SLACK_MS for trouble in near)


def _new_owners(record: SaleRecord, silence: Silence) -> int:
    """How far the token rose. It is polled, so the new one is seen a little late."""
    seen = sorted(
        (note.at * 1000, int(note.value)) for note in record.notes if note.what == "owner"
    )
    before = [token for at, token in seen if at <= silence.began]
    after = [token for at, token in seen if at <= silence.ended + LONG_MS]
    return after[-1] - before[-1] if before else 0


def _first_shed(record: SaleRecord, silence: Silence) -> int:
    """When the oldest bid was sent that waited into the silence and then got a 503."""
    shed = (a for a in record.attempts if a.status == 503 and a.done * 1000 > silence.began)
    return next((round(a.sent * 1000) for a in shed), silence.began)


def end_after(gap: Silence, end: int) -> int:
    """Where a long gap leaves the first open lot."""
    return max(end + gap.length, gap.ended + min(gap.length, MAX_GRACE_MS))


def _across(silence: Silence, moves: list[Move], reach: int = 0) -> list[Move]:
    return [
        move
        for move in moves
        if 0 <= silence.began - move.since < SLACK_MS + reach
        and 0 <= move.until - silence.ended < SLACK_MS
    ]


def _due(silence: Silence, moves: list[Move]) -> list[Move]:
    return [
        move for move in moves if move.old > silence.began + SLACK_MS or move.new > move.unaided
    ]


def _slow_moves(moves: list[Move]) -> list[Move]:
    return [move for move in moves if move.until - move.since >= NOTICEABLE_MS]


def outages(record: SaleRecord) -> Iterator[Outage]:
    moves = _slow_moves(_all_moves(record))
    for silence in silences(record):
        due = _due(silence, _across(silence, moves))
        if silence.length < LONG_MS or not due:
            continue
        bids = [a for a in record.attempts if silence.began < a.sent * 1000 < silence.ended]
        if not bids:
            continue
        first = min(due, key=lambda move: move.old)
        failed = {bid.gateway: bid.sent for bid in bids if bid.status in (NO_ANSWER, 503)}
        shut = min(failed.get(bid.gateway, 0) for bid in bids)
        away = any(bid.status == NO_ANSWER for bid in bids)
        since = round(bids[0].sent * 1000)
        yield Outage(since, round(shut * 1000), silence.ended, away, first.old, first.new)


def _first_open(first: Move, silence: Silence, after: int, moves: list[Move]) -> Move:
    """An earlier lot may have had no bid near the silence. It moved just as far as `first`."""
    ahead = [
        move._replace(until=first.until, unaided=move.old)
        for move in moves
        if move.since <= silence.began < move.until
        and after < move.old < first.old
        and move.new - move.old == first.new - first.old
    ]
    return min(ahead, key=lambda move: move.old, default=first)


def _long_gap(
    silence: Silence,
    moves: list[Move],
    others: list[Move],
    single: bool,
    earliest: int,
    widest: Silence,
    waited: int,
) -> Iterator[str]:
    """Several gaps in one silence each have their own, shorter grace. Gaps next to the silence
    add their lengths, from the `earliest` on, and all lie within `widest`. The gap reaches back
    over the time that a bid had already `waited`."""
    due = _due(silence, moves)
    shortest = Silence(silence.began - waited + SLACK_MS, silence.ended - RECONNECT_MS)
    first = min(due, key=lambda move: move.old, default=None)
    if first is None or first.old > end_after(shortest, 0):
        return
    first = _first_open(first, silence, widest.began, others)
    least = end_after(shortest, first.old) if single else first.old + shortest.length
    most = max(first.unaided, end_after(Silence(earliest, first.until + STAMP_MS), first.old))
    most = min(most, end_after(widest, first.old))
    if not least <= first.new <= most:
        yield f"after {silence}, the end should be from {least} to {most}: {first}"
    if single and len({move.new - move.old for move in due}) > 1:
        yield f"after {silence}, lots moved by different amounts: {due}"


def _short_gap(shard: str, silence: Silence, moves: list[Move]) -> Iterator[str]:
    gap_end = max(silence.began, silence.ended - RECONNECT_MS)
    for move in moves:
        if move.old > silence.began + SLACK_MS and move.new < gap_end + LONG_MS:
            yield f"after the failover of shard {shard} in {silence}, a lot has less than 2 s left: {move}"


def lost_time_is_given_back(record: SaleRecord) -> Iterator[str]:
    moves, quiet, troubles = _all_moves(record), silences(record), _troubles(record)
    shard = next((note.lot for note in record.notes if note.what == "owner"), "")
    unanswered = [attempt.done * 1000 for attempt in record.attempts if attempt.status == NO_ANSWER]
    slow = _slow_moves(moves)
    for silence in quiet:
        near = _across(silence, slow)
        owners = _new_owners(record, silence)
        # Owners may stall before or after a gap, and then which silence holds it is not known.
        followed = any(0 <= other.began - silence.ended < LONG_MS for other in quiet)
        before = [other.length for other in quiet if 0 <= silence.began - other.ended < LONG_MS]
        if owners and silence.length >= LONG_MS + SLACK_MS + RECONNECT_MS:
            # Gateways that are away make a gap of their own.
            single = owners == 1 and not any(
                silence.began < at < silence.ended for at in unanswered
            )
            earliest = (
                min(silence.began - sum(before), _first_shed(record, silence)) - NOTICEABLE_MS
            )
            ended = max([silence.ended, *(t.ended for t in troubles if t.began < silence.ended)])
            # A gap reaches back to the last final end, which no waiting bid lets pass.
            final = max(_first_shed(record, silence) + FINAL_MS, silence.began - MAX_WAIT_MS)
            widest = Silence(min(silence.began - NOTICEABLE_MS - sum(before), final), ended)
            reach = max(0, silence.began - final)
            near = _across(silence, slow, reach)
            waited = reach if reach < MAX_WAIT_MS else 0
            yield from _long_gap(silence, near, slow, single, earliest, widest, waited)
        elif owners and not before and not followed:
            yield from _short_gap(shard, silence, near)
    moved = extensions(record)
    for move in moved:
        if not _explained(move, quiet, troubles) and not _kept_its_place(move, moved):
            yield f"no gap explains {move}"
