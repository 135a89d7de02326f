"""Lots of one closing group extend together, and no other lot does."""

from collections.abc import Iterator
from itertools import pairwise

from .record import Json, SaleRecord, millis


def _extensions(record: SaleRecord, lot: str) -> Iterator[Json]:
    """The bids after which a lot ended just a soft close later."""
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
            cause = event.get("with_lot"), event.get("ends_at")
            if event["type"] == "extended" and cause not in causes:
                yield f"lot {lot}: {event} has no cause"
        last = max((millis(event["ends_at"]) for event in events if linked), default=0)
        for other, bid in bids:
            if millis(bid["at"]) < last < millis(bid["ends_at"]):
                yield f"lot {other}: {bid} left lot {lot} behind"
