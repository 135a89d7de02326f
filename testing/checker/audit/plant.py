"""Breaks each promise in a copy of one sale's real record, and demands that the judge notices."""

import json
from collections.abc import Callable
from pathlib import Path

from .in_time import server_ahead_s
from .judge import violations
from .record import NO_ANSWER, Attempt, Json, SaleRecord, millis, rfc3339
from .trace import LOST, SLOW, UNTRACED, traces

NO_QUORUM = json.dumps({"code": "no_quorum"})


def _only_copy(record: SaleRecord, code: str) -> tuple[int, Attempt]:
    """The first bid that was sent once and got that code, with its place."""
    keys = record.attempts_by_key()
    return next(
        (place, copy)
        for place, copy in enumerate(record.attempts)
        if copy.code == code and copy.settles and copy.invited
        if len(keys[copy.sender, copy.key]) == 1
    )


def _receipt(record: SaleRecord) -> tuple[int, Attempt]:
    return _only_copy(record, str(None))


def _event(record: SaleRecord, copy: Attempt) -> Json:
    return next(event for event in record.histories[copy.lot] if event.get("key") == copy.key)


def _sold(record: SaleRecord) -> tuple[list[Json], Json]:
    closes = ((record.histories[lot], record.close_of(lot)) for lot in record.lots)
    return next((events, close) for events, close in closes if close and close["status"] == "sold")


def _end(record: SaleRecord, lot: str) -> float:
    return millis((record.close_of(lot) or {})["ends_at"]) / 1000 - server_ahead_s(record)


def lost_receipt(record: SaleRecord) -> None:
    _, copy = _receipt(record)
    record.histories[copy.lot].remove(_event(record, copy))


def doubled_bid(record: SaleRecord) -> None:
    _, copy = _receipt(record)
    record.histories[copy.lot].append(_event(record, copy))


def other_answer_to_a_retry(record: SaleRecord) -> None:
    _, copy = _receipt(record)
    record.attempts.append(copy._replace(body=json.dumps(json.loads(copy.body) | {"price": 1})))


def key_taken_with_another_amount(record: SaleRecord) -> None:
    _, copy = _receipt(record)
    record.attempts.append(copy._replace(amount=copy.amount + 1))


def page_goes_back(record: SaleRecord) -> None:
    pages = {note.stream for note in record.notes if note.what == "looks_current"}
    shown = next(s for s in record.sightings if s.stream in (pages or {s.stream}) and s.version > 2)
    record.sightings.append(shown._replace(seen=shown.seen + 0.001, version=shown.version - 1))


def stale_read(record: SaleRecord) -> None:
    read = next(s for s in record.sightings if not s.stream and s.status == "open")
    record.sightings.append(read._replace(asked=read.seen + 3600, seen=read.seen + 3601))


def second_close(record: SaleRecord) -> None:
    events, close = _sold(record)
    events.append(close)


def bid_after_the_close(record: SaleRecord) -> None:
    _event(record, _only_copy(record, "closed")[1]).update(type="bid_accepted", standing="outbid")


def early_close(record: SaleRecord) -> None:
    _, close = _sold(record)
    close["at"] = rfc3339(millis(close["ends_at"]) / 1000 - 0.002)


def second_booking(record: SaleRecord) -> None:
    record.bookings.append(record.bookings[0])


def no_booking(record: SaleRecord) -> None:
    record.bookings.pop()


def penny_too_much(record: SaleRecord) -> None:
    record.bookings[0]["total"] += 1


def logged_despite_no_quorum(record: SaleRecord) -> None:
    place, copy = _receipt(record)
    record.attempts[place] = copy._replace(status=503, body=NO_QUORUM)


def late_error(record: SaleRecord) -> None:
    _, copy = _receipt(record)
    record.attempts.append(copy._replace(status=503, body=NO_QUORUM, done=copy.sent + 3.01))


def no_answer(record: SaleRecord) -> None:
    _, copy = _receipt(record)
    record.attempts.append(copy._replace(status=NO_ANSWER, body="silence", done=copy.sent + 5))


def wrong_winner(record: SaleRecord) -> None:
    _sold(record)[1]["bidder"] = "nobody"


def price_that_never_was(record: SaleRecord) -> None:
    shown = next(s for s in record.sightings if s.price)
    record.sightings.append(shown._replace(price=(shown.price or 0) + 1))


def _sent_in_time(record: SaleRecord, is_read: bool) -> None:
    place, copy = _only_copy(record, "closed")
    sent = _end(record, copy.lot) - 0.11
    record.attempts[place] = copy._replace(sent=sent, written=sent, pong=sent if is_read else None)


def read_in_time_and_shut_out(record: SaleRecord) -> None:
    _sent_in_time(record, is_read=True)


def sent_in_time_and_shut_out(record: SaleRecord) -> None:
    _sent_in_time(record, is_read=False)


def no_time_after_an_error(record: SaleRecord) -> None:
    _, copy = _receipt(record)
    sent = _end(record, copy.lot) - 0.3
    record.attempts.append(copy._replace(status=503, body=NO_QUORUM, sent=sent, done=sent + 0.01))


PLANTS: dict[Callable[[SaleRecord], None], str] = {
    lost_receipt: "1 answers are kept",
    doubled_bid: "1 answers are kept",
    other_answer_to_a_retry: "1 retries repeat",
    key_taken_with_another_amount: "1 retries repeat",
    page_goes_back: "2 streams move forward",
    stale_read: "2 reads are fresh",
    second_close: "3 lots close once",
    bid_after_the_close: "3 lots close once",
    early_close: "3 lots close once",
    second_booking: "4 closes settle once",
    no_booking: "4 closes settle once",
    penny_too_much: "4 closes settle once",
    logged_despite_no_quorum: "5 refusals are honest",
    late_error: SLOW,
    no_answer: SLOW,
    wrong_winner: "6 histories follow the rules",
    price_that_never_was: "6 screens match the history",
    read_in_time_and_shut_out: "7 bids in time are heard",
    sent_in_time_and_shut_out: LOST,
    no_time_after_an_error: "7 refusals leave time",
}


def _alarms(record: SaleRecord, check: str) -> int:
    if check in (LOST, SLOW):
        return sum(trace[:2] == (check, UNTRACED) for trace in traces(record, []))
    return len(violations(record, [], [])[check])


def plant(sale: Path) -> int:
    """Returns how many went unnoticed. The sale must have hard closes, and no pauses."""
    unchanged = {check: _alarms(SaleRecord.load(sale), check) for check in set(PLANTS.values())}
    missed = 0
    for spoil, check in PLANTS.items():
        spoil(record := SaleRecord.load(sale))
        is_caught = _alarms(record, check) > unchanged[check]
        print(f"{'caught' if is_caught else 'MISSED'} by '{check}': {spoil.__name__}", flush=True)
        missed += not is_caught
    return missed
