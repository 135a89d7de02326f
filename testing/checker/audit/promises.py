"""Promises 1 to 5. Each check yields a sentence for every violation in one sale's record."""

import json
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import accumulate

from .clerk import CLERK
from .lost_time import LONG_MS, SLACK_MS, silences
from .record import CLOSED, EPOCH, NO_ANSWER, USE_GATEWAY, Attempt, Json, SaleRecord, Window, millis
from .rules import charges

CLOCK_TOLERANCE_MS = 250
NOT_RECORDED = ((503, "no_quorum"), (503, "overloaded"), (USE_GATEWAY, "use_gateway"))


def _keyed_events(record: SaleRecord) -> dict[str, list[tuple[str, Json]]]:
    """No two senders in a run use the same key, so the key alone finds an event."""
    found = defaultdict(list)
    for lot, events in record.histories.items():
        for event in events:
            if event.get("key") and event["type"] != "lot_created":
                found[event["key"]].append((lot, event))
    return found


def _request(attempt: Attempt) -> tuple[str, int, str]:
    return attempt.lot, attempt.amount, attempt.kind


def _answer(attempt: Attempt) -> Json:
    answer: Json = json.loads(attempt.body)
    answer.pop("type", None)
    answer.pop("title", None)
    return answer


def _agrees(attempt: Attempt, lot: str, event: Json) -> bool:
    answer = _answer(attempt)
    if attempt.sender == CLERK:
        if attempt.status == 409:
            return bool(event["type"] == "bid_refused")
        return lot == attempt.lot and event["version"] == answer["version"] == attempt.amount + 1
    accepted = attempt.status == 201
    fields = ["at", "version", "ends_at", "amount", "kind", "key"]
    fields += ["price", "standing"] if accepted else ["code"]
    return (
        event["type"] == ("bid_accepted" if accepted else "bid_refused")
        and (answer["lot"], event["bidder"]) == (lot, attempt.sender)
        and all(answer.get(name) == event.get(name) for name in fields)
    )


def answers_are_kept(record: SaleRecord) -> Iterator[str]:
    events = _keyed_events(record)
    for (sender, key), attempts in record.attempts_by_key().items():
        first, logged = attempts[0], events.pop(key, [])
        if len(logged) > 1:
            yield f"{key} was decided {len(logged)} times: {logged}"
        for lot, event in logged if sender != CLERK else []:
            if (lot, event["amount"], event["kind"]) != _request(first):
                yield f"{first} was logged as {event}"
        answered = next((a for a in attempts if a.settles), None)
        if answered and not logged and (sender, answered.status) != (CLERK, 409):
            yield f"an answer is missing from the history: {answered}"
        if answered and logged and not _agrees(answered, *logged[0]):
            yield f"{answered} differs from the history's {logged[0]}"
    for logged in events.values():
        yield f"nobody sent {logged}"


def retries_repeat(record: SaleRecord) -> Iterator[str]:
    for attempts in record.attempts_by_key().values():
        first = attempts[0]
        copies = [a for a in attempts if a.settles and _request(a) == _request(first)]
        for earlier, later in zip(copies, copies[1:]):
            if _answer(earlier) != _answer(later):
                yield f"a retry was answered differently: {earlier}, then {later}"
        for on_stream in (False, True):
            bodies = {a.body for a in copies if bool(a.stream) == on_stream}
            if len(bodies) > 1:
                yield f"a retry got other bytes: {bodies}"
        for attempt in attempts:
            expected = (200, 201, 409) if _request(attempt) == _request(first) else (422,)
            if attempt.status not in (NO_ANSWER, USE_GATEWAY, 429, 503, *expected):
                yield f"expected status {expected}: {attempt}"


def bids_keep_their_order(record: SaleRecord) -> Iterator[str]:
    """A bid that was answered before another was sent comes before it in the history."""
    keys = record.attempts_by_key()
    for events in record.histories.values():
        latest = None
        for event in events:
            if attempts := keys.get((event.get("bidder", ""), event.get("key", ""))):
                if latest and any(a.settles and a.done < latest.sent for a in attempts):
                    yield f"{event} is logged after {latest}, but was answered before that was sent"
                if latest is None or attempts[0].sent > latest.sent:
                    latest = attempts[0]


def _answered_versions(record: SaleRecord) -> Iterator[tuple[Attempt, int]]:
    for attempt in record.attempts:
        if attempt.settles:
            yield attempt, json.loads(attempt.body).get("version", 0)


def streams_move_forward(record: SaleRecord) -> Iterator[str]:
    messages = [(s.seen, s.stream, s.lot, s.version, s.since) for s in record.sightings if s.stream]
    messages += [(a.done, a.stream, a.lot, v, -1) for a, v in _answered_versions(record)]
    floors: dict[tuple[str, str], int] = defaultdict(int)
    for at, stream, lot, version, since in sorted(messages):
        floor = max(floors[stream, lot], since)
        if since >= 0 and version < floor:
            yield f"at {at:.3f} stream {stream} showed lot {lot} at version {version} after {floor}"
        floors[stream, lot] = max(floor, version)
    for note in record.notes:
        if note.what == "still_waiting" and record.close_of(note.lot):
            yield f"stream {note.who} never showed the close of lot {note.lot}"


def reads_are_fresh(record: SaleRecord) -> Iterator[str]:
    shown = defaultdict(list)
    for sighting in record.sightings:
        shown[sighting.lot].append((sighting.seen, sighting.version))
    for attempt, version in _answered_versions(record):
        shown[attempt.lot].append((attempt.done, version))
    highest: dict[str, list[int]] = {}
    for lot, versions in shown.items():
        versions.sort()
        in_order = (version for _, version in versions)
        highest[lot] = list(accumulate(in_order, lambda a, b: max(a, b), initial=0))
    for sighting in record.sightings:
        if sighting.asked is not None:
            known = highest[sighting.lot][bisect_left(shown[sighting.lot], (sighting.asked, 0))]
            if sighting.version < known:
                yield f"{sighting} was asked for after version {known} had been shown"


def lots_close_once(record: SaleRecord) -> Iterator[str]:
    for lot, events in record.histories.items():
        closes = [index for index, event in enumerate(events) if event["type"] == "closed"]
        if len(closes) != 1:
            yield f"lot {lot} has {len(closes)} closes; its state is {record.states[lot]}"
            continue
        close = events[closes[0]]
        if close.get("ends_at") and millis(close["at"]) < millis(close["ends_at"]):
            yield f"lot {lot} closed before its end: {close}"
        for event in events[closes[0] + 1 :]:
            if event["type"] != "bid_refused" or (event["version"] - close["version"]) % EPOCH:
                yield f"lot {lot} changed after its close: {event}"
    for sighting in record.sightings:
        if sighting.status in CLOSED and sighting.ends_at:
            early = millis(sighting.ends_at) - sighting.seen * 1000
            if early > CLOCK_TOLERANCE_MS:
                yield f"a lot closed {early:.0f} ms early by the client's clock: {sighting}"


def outages_sell_nothing(record: SaleRecord) -> Iterator[str]:
    """2 s in which bids are sent and a sale logs none is an outage, and no end may lie in it."""
    outages = [
        silence
        for silence in silences(record, "closed")
        if silence.length >= LONG_MS
        and any(
            silence.began + SLACK_MS < a.sent * 1000 < silence.ended - SLACK_MS
            for a in record.attempts
        )
    ]
    for lot in record.lots:
        if (close := record.close_of(lot)) and close.get("ends_at"):
            end = millis(close["ends_at"])
            for began, ended in outages:
                if began + SLACK_MS < end < ended - SLACK_MS:
                    yield f"lot {lot} ended {end - began} ms into a gap of {ended - began}: {close}"


def closes_settle_once(record: SaleRecord) -> Iterator[str]:
    bookings = defaultdict(list)
    for booking in record.bookings:
        bookings[booking["lot"]].append(booking)
    for lot in record.lots:
        if not (close := record.close_of(lot)):
            continue
        sold = close["status"] == "sold"
        owed = {"buyer": close["bidder"] if sold else None}
        owed |= charges(record.terms, close["price"] * record.pieces(lot) if sold else 0)
        settlement, booked = record.settlements[lot], bookings.pop(lot, [])
        if not (owed | {"status": "settled"}).items() <= settlement.items():
            yield f"lot {lot} owes {owed}, but its settlement is {settlement}"
        if (
            len(booked) != 1
            or not (owed | {"id": settlement.get("id")}).items() <= booked[0].items()
        ):
            yield f"lot {lot} owes {owed}, but its bookings are {booked}"
    for booked in bookings.values():
        yield f"booked without a close: {booked}"
    for name, count in Counter(booking["id"] for booking in record.bookings).items():
        if count > 1:
            yield f"settlement {name} was booked {count} times"


def books_balance(record: SaleRecord) -> Iterator[str]:
    for conflict in record.conflicts:
        yield f"the receiver was sent a second body: {conflict}"
    charged = sum(booking["total"] for booking in record.bookings)
    owed = sum(row["balance"] for row in record.balances if row["account"].startswith("buyer:"))
    if owed != charged or sum(row["balance"] for row in record.balances):
        yield f"{charged} was charged, but the balances are {record.balances}"


def invoices_match(record: SaleRecord) -> Iterator[str]:
    billed = defaultdict(list)
    for invoice in record.invoices:
        for line in invoice["lines"]:
            billed[line["lot"]].append({"buyer": invoice["buyer"]["bidder"], **line})
        for name in charges(record.terms, 0):
            if invoice["totals"][name] != sum(line[name] for line in invoice["lines"]):
                yield f"the lines' {name} does not add up: {invoice}"
    for lot in record.lots:
        if (close := record.close_of(lot)) and close["status"] == "sold":
            hammer = close["price"] * record.pieces(lot)
            owed = {"buyer": close["bidder"], **charges(record.terms, hammer)}
            lines = billed.pop(lot, [])
            if len(lines) != 1 or not owed.items() <= lines[0].items():
                yield f"lot {lot} owes {owed}, but is invoiced as {lines}"
    for lines in billed.values():
        yield f"invoiced but not sold: {lines}"


def refusals_are_honest(record: SaleRecord, without_quorum: list[Window]) -> Iterator[str]:
    events = _keyed_events(record)
    abandoned = {note.who for note in record.notes if note.what == "abandoned"}
    for (_, key), attempts in record.attempts_by_key().items():
        if key in events and all((a.status, a.code) in NOT_RECORDED for a in attempts):
            yield f"{attempts[-1]} was said not to be recorded, but is: {events[key]}"
        for _, event in events.get(key, []):
            if not any(a.abandon == (event.get("code") == "abandoned") for a in attempts):
                yield f"no copy of {attempts[0]} asked for {event}"
        done = min((a.done for a in attempts if a.settles), default=None)
        if done is None and key not in abandoned:
            yield f"no retry ever resolved {attempts[-1]}"
        if done and any(start < attempts[0].sent and done < end for start, end in without_quorum):
            yield f"decided at {done:.3f}, without a quorum: {attempts[0]}"
