"""What holds of a sale's ends, whichever gaps and pauses have moved them."""

from collections.abc import Iterator
from itertools import pairwise

from .record import SaleRecord, millis


def ends_move_forward(record: SaleRecord) -> Iterator[str]:
    shown = {(s.lot, s.version, s.ends_at) for s in record.sightings if s.ends_at}
    for lot, events in record.histories.items():
        shown |= {(lot, e["version"], e["ends_at"]) for e in events if e.get("ends_at")}
    for before, after in pairwise(sorted(shown)):
        if before[0] == after[0] and (before[1] == after[1] or before[2] > after[2]):
            yield f"a lot, its version and its end were {before}, and then {after}"


def pauses_hold(record: SaleRecord) -> Iterator[str]:
    pauses = record.pauses
    for copies in record.attempts_by_key().values():
        done = min((copy.done for copy in copies if copy.status == 201), default=None)
        if done and any(began < copies[0].sent and done < ended for began, ended in pauses):
            yield f"a bid was accepted in a pause: {copies[0]}"


def bunched(record: SaleRecord) -> Iterator[float]:
    """When each lot ended that was closer behind the one before than the catalogue had it."""
    ends = [
        (millis(spec["ends_at"]), millis(close["ends_at"]))
        for lot, spec in record.lots.items()
        if "ends_at" in spec and (close := record.close_of(lot))
    ]
    for (was_before, before), (was, end) in pairwise(sorted(ends)):
        if not record.terms["soft_close_ms"] and end - before < was - was_before:
            yield end / 1000
