"""What a broadcaster promises the pages that keep its rules."""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterator
from itertools import accumulate

from .notices import CURRENT_S
from .record import USE_GATEWAY, SaleRecord
from .replay import replayed


def invitations_hold(record: SaleRecord) -> Iterator[str]:
    """A page that was invited is told otherwise before any of its bids is sent away."""
    told = defaultdict(list)
    for note in record.notes:
        if note.what == "sent_to_gateways":
            told[note.stream].append(note.at)
    for attempt in record.attempts:
        if attempt.status == USE_GATEWAY and attempt.invited:
            if not any(attempt.sent < at <= attempt.done for at in told[attempt.stream]):
                yield f"an invited bid was sent away, with no word before it: {attempt}"


def standings_are_true(record: SaleRecord) -> Iterator[str]:
    states = {name: [lot for _, lot, _ in replayed(record, name)] for name in record.lots}
    for note in record.notes:
        if note.what in ("looks_ahead", "looks_behind"):
            lots = states[note.lot]
            leader = lots[bisect_right(lots, note.value, key=lambda lot: lot.version) - 1].leader
            if (leader == note.who) != (note.what == "looks_ahead"):
                yield f"{note}, but {leader} led at that version"


def old_prices_are_marked(record: SaleRecord) -> Iterator[str]:
    """A page that hears its broadcaster, and has no `stale`, is not far behind any other client."""
    times, versions = defaultdict(list), defaultdict(list)
    for sighting in sorted(record.sightings, key=lambda sighting: sighting.seen):
        times[sighting.lot].append(sighting.seen)
        versions[sighting.lot].append(sighting.version)
    highest = {lot: list(accumulate(seen, max, initial=0)) for lot, seen in versions.items()}
    for note in record.notes:
        if note.what == "looks_current":
            known = highest[note.lot][bisect_right(times[note.lot], note.at - CURRENT_S)]
            if note.value < known:
                yield f"{note}, though version {known} had been shown {CURRENT_S} s before"


def clocks_fit(record: SaleRecord) -> Iterator[str]:
    for note in record.notes:
        if note.what == "lacked_a_state":
            yield f"a clock was moved from a version that its page did not hold: {note}"
