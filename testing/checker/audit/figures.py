"""What faults cost. These are reported for each phase of a run, and never asserted."""

import json
from bisect import bisect_right
from collections import Counter
from dataclasses import dataclass, field, replace

from .clerk import CLERK
from .ends import bunched
from .in_time import PROMPT_S, Frozen, late_refusals, timely_refusals
from .lost_time import SLACK_MS, extensions
from .record import CLOSED, NO_ANSWER, Attempt, SaleRecord, millis
from .sickness import kept_bids

# A gap starts at the last message before its fault, so a little before that fault's phase.
ONSET_S = 0.5
# Counted apart, since a bid must never get that answer.
STAFF_HELD = "recovering (staff)"
# Its one excuse: a restored shard takes no command until its new replicas have copied it.
EXCUSED = "closed, but excused: "
COPYING = "recovering (being copied)"
AT_BROADCASTERS = "decided at broadcasters"
SENT_TO_GATEWAY = "use_gateway"
KEPT = "kept by a sick gateway"
# Repeated for the sales whose bidders and clerks never used a sick gateway.
SPARED = {"close late": "spared close late", "hammer": "spared hammer"}
# Each takes a gateway's number, from 1.
NO_LEASE, SENT_AWAY = "no lease at gateway-{}", "sent away by gateway-{}"


@dataclass
class Phase:
    counts: Counter[str] = field(default_factory=Counter)
    worst_ms: dict[str, int] = field(default_factory=dict)
    owners: dict[tuple[str, int], tuple[float, str]] = field(default_factory=dict)

    def took(self, what: str, seconds: float) -> None:
        self.worst_ms[what] = max(self.worst_ms.get(what, 0), round(seconds * 1000))

    def merge(self, other: "Phase") -> None:
        self.counts += other.counts
        for what, worst in other.worst_ms.items():
            self.took(what, worst / 1000)
        for token, first_seen in other.owners.items():
            self.owners[token] = min(first_seen, self.owners.get(token, first_seen))

    def __str__(self) -> str:
        owners = sorted((at, *token, node) for token, (at, node) in self.owners.items())
        lines = {
            "counts": [f"{what} {count}" for what, count in sorted(self.counts.items())],
            "worst ms": [f"{what} {worst}" for what, worst in sorted(self.worst_ms.items())],
            "tokens": [f"{at % 1000:.1f}s {s}/{token} {node}" for at, s, token, node in owners],
        }
        return "\n".join(f"  {name}: {', '.join(line)}" for name, line in lines.items() if line)


def _while_copied(record: SaleRecord, starts: list[float], restored: float) -> set[Attempt]:
    """Bids that got `recovering` in the phase of a restore, before their sale had decided any."""
    ends = [start for start in starts if start > restored]
    ends += [each.done for each in record.attempts if each.settles and each.sent >= restored]
    until = min(ends, default=restored)
    return {
        each
        for each in record.attempts
        if each.code == "recovering" and restored <= each.done and each.sent < until
    }


def _without_dropped(record: SaleRecord, refused: set[Attempt]) -> SaleRecord:
    """Leaves out those of `refused` that were not retried, as their answer asked."""
    dropped = {
        copy
        for copies in record.attempts_by_key().values()
        for copy in refused.intersection(copies)
        if not any(copy.sent < retry.sent <= copy.done + PROMPT_S for retry in copies)
    }
    return replace(record, attempts=[each for each in record.attempts if each not in dropped])


def measure(
    record: SaleRecord, starts: list[float], frozen: list[Frozen], restored: float | None = None
) -> list[Phase]:
    """Splits the run at `starts`, which is sorted and begins before the run does."""
    phases = [Phase() for _ in starts]

    def phase(at: float) -> Phase:
        return phases[bisect_right(starts, at) - 1]

    copying = set() if restored is None else _while_copied(record, starts, restored)
    pages = {note.stream for note in record.notes if note.what == "looks_current"}
    decided = []
    for (sender, _), attempts in record.attempts_by_key().items():
        answers = [attempt for attempt in attempts if attempt.settles]
        if answers and sender != CLERK:
            first = min(answers, key=lambda attempt: attempt.done)
            decided.append((first.done, attempts[0].sent))
            phase(first.done).counts["receipts" if first.status == 201 else "refusals"] += 1
            if first.stream in pages:
                phase(first.done).counts[AT_BROADCASTERS] += 1
            phase(attempts[0].sent).took("wait", first.done - attempts[0].sent)
            if first.code == "closed" and (end := json.loads(first.body).get("ends_at")):
                phase(first.sent).took("shut out", millis(end) / 1000 - first.sent)
    decided.sort()
    for start in starts[1:]:
        if (index := bisect_right(decided, (start, 0))) < len(decided):
            phase(start).took("first answer", decided[index][0] - start)
    decided.reverse()
    waiting_since = float("inf")
    for (done, sent), (previous, _) in zip(decided, decided[1:]):
        waiting_since = min(waiting_since, sent)
        began = max(previous, waiting_since)
        phase(min(began + ONSET_S, done)).took("gap", done - began)
    for attempt in record.attempts:
        sick = any(time.holds(attempt) for time in frozen)
        if attempt.kind in ("hammer", "pass") and not sick:
            phase(attempt.sent).took("hammer", attempt.done - attempt.sent)
        if not attempt.settles and attempt.status != 422:
            held = (attempt.sender, attempt.code) == (CLERK, "recovering")
            code = NO_LEASE.format(attempt.gateway + 1) if attempt.found_no_lease else attempt.code
            code = COPYING if attempt in copying else code
            phase(attempt.done).counts[STAFF_HELD if held else code] += 1
            if attempt.status != NO_ANSWER:
                stopped = sum(time.stops(attempt) for time in frozen)
                phase(attempt.done).took("error", attempt.done - attempt.sent - stopped)
    for miss in kept_bids(record, frozen):
        phase(miss.copy.sent).counts[KEPT] += 1
    for end in bunched(record):
        phase(end).counts["bunched"] += 1
    kept = _without_dropped(record, copying) if copying else record
    for written in late_refusals(kept, frozen):
        phase(written).counts["late refusals"] += 1
    for bid, excuse in timely_refusals(kept, frozen):
        if excuse:
            phase(bid.copies[0].sent).counts[EXCUSED + excuse] += 1
    moves = [] if record.pauses else extensions(record)
    for move in moves:
        if move.until - move.since < SLACK_MS:
            phase(move.until / 1000).took("end moved", (move.new - move.unaided) / 1000)
    for move in {move.lot: move for move in moves}.values():
        phase(move.until / 1000).counts["extensions"] += 1
    closed = set()
    for sighting in sorted(record.sightings, key=lambda sighting: sighting.seen):
        if sighting.status in CLOSED and sighting.lot not in closed:
            closed.add(sighting.lot)
            phase(sighting.seen).counts["closes"] += 1
            if sighting.ends_at:
                late = sighting.seen - millis(sighting.ends_at) / 1000
                # Nothing closes in a pause.
                resumes = [
                    sighting.seen - ended for _, ended in record.pauses if ended < sighting.seen
                ]
                phase(sighting.seen).took("close late", min([late, *resumes]))
                phase(sighting.seen).took("close early", -late)
    for note in record.notes:
        if note.what == "owner":
            phase(note.at).owners[note.lot, int(note.value)] = (note.at, note.who)
        elif note.what == "current_again":
            phase(note.at + min(note.value, ONSET_S)).took("current again", note.value)
        elif note.what == "stall":
            phase(note.at).took("own stall", note.value)
        elif note.what == "reconnect":
            phase(note.at).counts[SENT_AWAY.format(int(note.value) + 1)] += 1
        elif note.what in ("stale", "unsent"):
            phase(note.at).counts[note.what] += 1
    used = {attempt.gateway for attempt in record.attempts}
    if frozen and used.isdisjoint(time.gateway for time in frozen):
        for worst in (each.worst_ms for each in phases):
            worst |= {name: worst[what] for what, name in SPARED.items() if what in worst}
    return phases
