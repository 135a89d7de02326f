"""A stream whose receipt said `leading` must hear how that ended, if it stays connected."""

import json
from collections import defaultdict
from collections.abc import Iterator

from .record import NO_ANSWER, SaleRecord, millis

CURRENT_S = 5
FETCH_S = 1  # A retry can bring a receipt long after the close, just as its stream ends.


def notices_come(record: SaleRecord) -> Iterator[str]:
    heard: dict[tuple[str, str], list[tuple[float, str]]] = defaultdict(list)
    bidders: dict[str, str] = {}
    last_answer: dict[str, float] = defaultdict(float)
    first_lead: dict[tuple[str, str], float] = {}
    for attempt in record.attempts:
        if attempt.stream and attempt.status not in (NO_ANSWER, 503):
            bidders[attempt.stream] = attempt.sender
            last_answer[attempt.stream] = max(last_answer[attempt.stream], attempt.done)
            if attempt.status == 201:
                receipt = json.loads(attempt.body)
                if receipt["standing"] == "leading":
                    where = attempt.stream, attempt.lot
                    first_lead[where] = min(attempt.done, first_lead.get(where, attempt.done))
                heard[attempt.stream, attempt.lot].append((receipt["version"], receipt["standing"]))
    for note in record.notes:
        if note.stream:
            heard[note.stream, note.lot].append((note.value, note.what))
    for stream, lot in first_lead:
        close = record.close_of(lot)
        if not close or last_answer[stream] < millis(close["at"]) / 1000 + CURRENT_S:
            continue
        if last_answer[stream] < first_lead[stream, lot] + FETCH_S:
            continue
        words = heard[stream, lot]
        if close["status"] == "sold" and close["bidder"] == bidders[stream]:
            if all(word != "won" for _, word in words):
                yield f"stream {stream} was never told that {close['bidder']} won lot {lot}"
        elif close["status"] == "sold":
            lead = max(version for version, word in words if word == "leading")
            if not any(word == "outbid" and version >= lead for version, word in words):
                yield f"stream {stream} was last told that {bidders[stream]} led lot {lot}: {close}"
