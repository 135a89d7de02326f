"""Promise 6, right answers: each history is replayed by the rules and compared with what was shown."""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterator, Sequence
from copy import copy
from math import inf

from .record import ABSENTEE, CLOSED, EPOCH, Json, SaleRecord, Sighting, millis
from .rules import Lot


ROSTRUM = {
    "opened": "open",
    "put_back": "upcoming",
    "fair_warning": "open",
    "hammered": "hammered",
    "reopened": "open",
}


def _end(stamp: str | None) -> int | None:
    return millis(stamp) if stamp else None


def _apply(lot: Lot, event: Json) -> str | None:
    """Moves the lot on by one event, and says what is wrong with the event, if anything."""
    kind = event["type"]
    if kind in ("bid_accepted", "bid_refused"):
        told, at = event.get("code") or event["standing"], millis(event["at"])
        if told == "abandoned":
            return None
        if told == "over_limit" and not lot.bar(event["kind"], at):
            return None
        if told == "stale_version" and lot.bar(event["kind"], at) in (None, "paused"):
            return None
        due = lot.bid(event["bidder"], event["amount"], event["kind"], at)
        return None if due == told else f"should be {due}"
    if kind == "maximum_cut":
        due_cut = (ABSENTEE, ABSENTEE, lot.price)
        return None if (lot.leader, event["bidder"], event["amount"]) == due_cut else "has no cause"
    if kind == "extended":
        # Its cause is in another lot's history, and `groups` judges that.
        end = millis(event["ends_at"])
        if lot.status != "open" or not lot.ends_at or end <= lot.ends_at:
            return "extends nothing"
        lot.ends_at = end
        lot.version += 1
    if kind in ROSTRUM:
        lot.status = ROSTRUM[kind]
        lot.version += 1
    elif kind == "closed":
        lot.status = "sold" if lot.sells else "passed"
        lot.version += 1
        if lot.sells and event["bidder"] != lot.leader:
            return f"should go to {lot.leader}"
    return None


def _recover(lot: Lot, event: Json) -> bool:
    """Follows a restore or a vouch, which lifts the version and pauses the sale, or closes the lot
    as it was booked. Returns whether the event is that close, or a refusal in that pause."""
    lift = (event["version"] // EPOCH - lot.version // EPOCH) * EPOCH
    lot.version += lift
    if lift and lot.status not in CLOSED:
        lot.version += 1
        lot.paused = True
    if not lot.paused:
        return False
    if lift and event["type"] == "closed" and (event["price"] or 0) >= (lot.price or 0):
        lot.status, lot.price, lot.leader = event["status"], event["price"], event.get("bidder")
        lot.version, lot.ends_at = max(lot.version, event["version"]), _end(event.get("ends_at"))
        lot.paused = False
        return True
    if event["version"] > lot.version and event.get("code") != "paused":
        # The resume's version, unless it comes with a later end.
        lot.version += lot.ends_at == _end(event.get("ends_at"))
        lot.paused = False
    return event.get("code") == "paused"


def _first_epoch(record: SaleRecord) -> int:
    """In a restored cluster even new lots start in its epoch, as its fencing tokens do."""
    return next((int(note.value) for note in record.notes if note.what == "owner"), 0) // EPOCH


def versions_jump_only_in_recoveries(
    record: SaleRecord, recoveries: Sequence[float]
) -> Iterator[str]:
    """The other checks follow any jump. Each recovery allows one, once it has begun."""
    events = (event for events in record.histories.values() for event in events)
    # A close that is recovered from the books keeps its old stamp.
    versions = [
        (inf if e["type"] == "closed" else millis(e["at"]) / 1000, e["version"]) for e in events
    ]
    versions += [(sighting.seen, sighting.version) for sighting in record.sightings]
    versions += [(inf, state["version"]) for state in record.states.values() if "version" in state]
    epochs = {_first_epoch(record)}
    for at, version in sorted(versions):
        if version // EPOCH not in epochs:
            epochs.add(version // EPOCH)
            if len(epochs) > 1 + sum(began <= at for began in recoveries):
                yield f"at {at:.3f} a version jumped to {version}, with no recovery to cause it"


def replayed(record: SaleRecord, name: str) -> Iterator[tuple[Json, Lot, str | None]]:
    lot = Lot.new(record.terms, record.lots[name])
    lot.version += _first_epoch(record) * EPOCH
    for event in record.histories[name]:
        end = _end(event.get("ends_at"))
        lot = copy(lot)
        recovered = event["type"] != "lot_created" and _recover(lot, event)
        trial = copy(lot)
        fault = None if recovered else _apply(trial, event)
        if event["type"] == "extended":
            # Time may have been given back just before it.
            trial.version = max(trial.version, event["version"])
        elif event["version"] > trial.version or end != trial.ends_at:
            # Time given back has no event: it shows only as more versions and a later end.
            if lot.ends_at and end and end > lot.ends_at:
                trial = copy(lot)
                trial.ends_at = end
                fault = None if recovered else _apply(trial, event)
                trial.version = max(trial.version + 1, event["version"])
        lot = trial
        due = (lot.version, lot.status, lot.price, lot.ends_at)
        if due != (event["version"], event["status"], event["price"], end):
            fault = fault or f"should leave version, status, price and end as {due}"
        yield event, lot, fault
        if fault:
            return


def _time_goes_back(events: list[Json]) -> bool:
    """While a close waits, a bid that was in time may be logged after one that was not."""
    latest = ""
    for event in events:
        if event["at"] < latest:
            return True
        if event.get("code") != "closed":
            latest = event["at"]
    return False


def histories_follow_the_rules(record: SaleRecord) -> Iterator[str]:
    for name, events in record.histories.items():
        if not events or _time_goes_back(events):
            yield f"lot {name} has no history, or its time goes back"
        for event, _, fault in replayed(record, name):
            if fault:
                yield f"lot {name}: {event} {fault}"


def screens_match_the_history(record: SaleRecord) -> Iterator[str]:
    shown: dict[str, dict[int, Sighting]] = defaultdict(dict)
    finals = [Sighting.of(state, "", None, 0, 0) for state in record.states.values() if state]
    for sighting in record.sightings + finals:
        first = shown[sighting.lot].setdefault(sighting.version, sighting)
        if first[-4:] != sighting[-4:]:
            yield f"one version has two states: {first} and {sighting}"
    for name in record.lots:
        steps = list(replayed(record, name))
        if not steps or steps[-1][2]:
            continue
        states = [lot for _, lot, _ in steps]
        versions = [lot.version for lot in states]
        if record.close_of(name) and (record.states[name].get("version", 0) - versions[-1]) % EPOCH:
            yield f"lot {name} ends as {record.states[name]}, but its history as {states[-1]}"
        for sighting in shown[name].values():
            index = bisect_right(versions, sighting.version)
            if not _fits(sighting, states[index - 1], states[min(index, len(states) - 1)]):
                yield f"the history never had {sighting}"
    for note in record.notes:
        if note.what == "won" and record.settlements[note.lot].get("buyer") != note.who:
            yield f"{note.who} was wrongly told that they won lot {note.lot}"


def notices_are_true(record: SaleRecord) -> Iterator[str]:
    states = {name: [lot for _, lot, _ in replayed(record, name)] for name in record.lots}
    for note in record.notes:
        if note.what in ("leading", "outbid"):
            lots = states[note.lot]
            leader = lots[bisect_right(lots, note.value, key=lambda lot: lot.version) - 1].leader
            if (leader == note.who) != (note.what == "leading"):
                yield f"{note} was sent, but {leader} led at that version"


def _fits(sighting: Sighting, before: Lot, after: Lot) -> bool:
    if (sighting.status, sighting.price, sighting.ask) != (before.status, before.price, before.ask):
        return False
    end = _end(sighting.ends_at)
    if sighting.version % EPOCH == before.version % EPOCH:
        return end == before.ends_at
    if end == before.ends_at and (
        before.paused or sighting.version // EPOCH > before.version // EPOCH
    ):
        # A recovery's pause, and a live lot's resume.
        return 0 < (sighting.version - before.version) % EPOCH <= (1 if end else 2)
    return (before.ends_at or 0) < (end or 0) <= (after.ends_at or 0)
