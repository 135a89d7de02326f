"""Lots of one closing group extend together, and no other lot does."""

from collections.abc import Iterator
from itertools import pairwise

from .record import Json, SaleRecord, millis

OVERTAKEN = ("stale_version", "edited_meanwhile")
TIME_TO_REPEAT_MS = 120_000


def _leaves_time_to_repeat(event: Json) -> bool:
    """Whether it is the extension for staff's correction that a bid overtook."""
    return (
        event["type"] == "extended"
        and event.get("code") in OVERTAKEN
        and "by" in event
        and "with_lot" not in event
        and millis(event["ends_at"]) == millis(event["at"]) + TIME_TO_REPEAT_MS
    )


def _extensions(record: SaleRecord, lot: str) -> Iterator[Json]:
    """Overtaken corrections, and the bids after which a lot ended just a soft close later."""
    yield from filter(_leaves_time_to_repeat, record.histories[lot])
    for before, bid in pairwise(record.histories[lot]):
        if bid["type"] == "bid_accepted" and bid["price"] != before["price"]:
            soft = millis(bid["at"]) + record.terms["soft_close_ms"]
            if millis(before["ends_at"]) < soft == millis(bid["ends_at"]):
                yield bid


def groups_extend_together(record: SaleRecord) -> Iterator[str]:
    groups = {lot: spec.get("closing_group") for lot, spec in record.lots.items()}
    for lot, events in record.histories.items():
        linked = [it for it in groups if it != lot and groups[lot] and groups[it] == groups[lot]]
        bids = [(other, bid) for other in linked for bid in _extensions(record, other)]
        causes = {(other, bid["ends_at"]) for other, bid in bids}
        for event in events:
            if event["type"] == "extended" and not _leaves_time_to_repeat(event):
                if (event.get("with_lot"), event["ends_at"]) not in causes:
                    yield f"lot {lot}: {event} has no cause"
        last = max((millis(event["ends_at"]) for event in events if linked), default=0)
        for other, bid in bids:
            if millis(bid["at"]) < last < millis(bid["ends_at"]):
                yield f"lot {other}: {bid} left lot {lot} behind"
