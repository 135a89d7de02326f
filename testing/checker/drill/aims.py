"""Holds what happened in a phase to its aim. Each function yields a sentence for every miss."""

from collections.abc import Iterator
from typing import NamedTuple

from audit.figures import AT_BROADCASTERS, EXCUSED, SPARED
from audit.owners import Takeover
from audit.record import Json, Window

from .timetable import Aim, Names

ERROR_MS = 3000
TAKEOVER_MS = 2000
CURRENT_AGAIN_MS = 5000
NOT_ERRORS = ("receipts", "refusals", "closes", "stale", "unsent", "extensions", "late refusals")
STORM_NAMES = {"disconnected": "connection_lost"}


class Recovery(NamedTuple):
    """When some of a storm's watchers were cut off, in the timetable's seconds."""

    cohort: str
    watchers: int
    began: float
    ended: float


def replaced_after_ms(nodes: Names, since: float, changes: list[Takeover]) -> list[float]:
    """For each shard that `nodes` owned, how long it took another to own it."""
    owners = {change.shard: change.node for change in changes if change.at < since}
    heirs = [change for change in changes if change.at >= since and change.node not in nodes]
    return [
        min(((heir.at - since) * 1000 for heir in heirs if heir.shard == shard), default=1e9)
        for shard, owner in owners.items()
        if owner in nodes
    ]


def of_owners(aim: Aim, span: Window, changes: list[Takeover]) -> Iterator[str]:
    elected = [c for c in changes if span[0] <= c.at < span[1] and not c.planned]
    if aim.no_election and elected:
        yield f"{len(elected)} elections, the first {elected[0].at - span[0]:.1f} s in"
    if aim.owner and not replaced_after_ms(aim.owner, span[0], changes):
        yield "the fault struck no owner"
    if aim.replaced:
        waits = replaced_after_ms(aim.replaced, span[0], changes)
        if not waits:
            yield "the fault struck no owner"
        elif late := [wait for wait in waits if wait > TAKEOVER_MS]:
            yield f"{len(late)} of {len(waits)} shards kept their owner for over {TAKEOVER_MS} ms"


def of_the_checker(aim: Aim, phase: Json) -> Iterator[str]:
    counts, worst = phase["counts"], phase["worst_ms"]
    limits = {
        "gap": aim.gap_ms,
        "error": ERROR_MS,
        "current again": CURRENT_AGAIN_MS if aim.gap_ms else None,
        "close late": aim.close_late_ms,
        "hammer": aim.hammer_ms,
        "end moved": 0 if aim.ends_stay else None,
        "first answer": aim.first_answer_ms,
    }
    if aim.spared_ms is not None:
        limits |= dict.fromkeys(SPARED.values(), aim.spared_ms)
        yield from (f"no {what} was measured" for what in SPARED.values() if what not in worst)
    for what, limit in limits.items():
        if limit is not None and worst.get(what, 0) > limit:
            yield f"{what} {worst[what]} ms, over {limit}"
    for code, count in counts.items():
        if code not in (*NOT_ERRORS, AT_BROADCASTERS, *aim.errors) and not code.startswith(EXCUSED):
            yield f"{count} {code}"
    if aim.none_shut_out and (late := counts.get("late refusals")):
        yield f"{late} bids that were written in time were refused as closed"
    if aim.resumes and not counts.get("receipts"):
        yield "no receipt"
    if aim.invites and not counts.get(AT_BROADCASTERS):
        yield "no bid was decided through a broadcaster"
    if aim.stale and not counts.get("stale"):
        yield "no watcher was told that its lot was stale"


def of_a_storm_in_a_phase(aim: Aim, rows: list[Json], onset: list[Json]) -> Iterator[str]:
    """`rows` of its timeline lie in the phase. A gap may begin a little sooner, as `onset` does."""
    codes = {STORM_NAMES.get(code, code) for row in rows for code in row["error_codes"].split()}
    if unexpected := sorted(codes - set(aim.errors)):
        yield f"the storm got {', '.join(unexpected)}"
    if aim.gap_ms:
        for column, limit in ("gap_ms", aim.gap_ms), ("bid_to_screen_max_ms", CURRENT_AGAIN_MS):
            if (worst := max((float(row[column] or 0) for row in onset), default=0)) > limit:
                yield f"the storm's {column} {worst:.0f}, over {limit}"


def of_a_storm(aims: list[Aim], figures: Json) -> Iterator[str]:
    """What a storm must meet over all its phases, and after them."""
    for what in ("violations", "unanswered"):
        if figures[what]:
            yield f"{figures[what]} {what}"
    gaps = [aim.gap_ms or float("inf") for aim in aims]
    limits = {"longest_gap_ms": max(gaps), "slowest_error_ms": ERROR_MS}
    for what, limit in limits.items():
        if (float("inf") if figures[what] is None else figures[what]) > limit:
            yield f"{what} {figures[what]}, over {limit}"
    if any(aim.overloads for aim in aims) and not figures["errors"].get("overloaded"):
        yield "no bid was refused as overloaded"
    allowed = {code for aim in aims for code in aim.errors}
    for code, count in figures["errors"].items():
        if STORM_NAMES.get(code, code) not in allowed:
            yield f"{count} {code}"


def of_watchers(recoveries: list[Recovery], cut_off: int, outages: list[Window]) -> Iterator[str]:
    """A first state needs a quorum, so only the time with one counts."""
    if (recorded := sum(recovery.watchers for recovery in recoveries)) != cut_off:
        yield f"{cut_off} watchers were cut off, but {recorded} recoveries recorded"
    for cohort, watchers, began, ended in recoveries:
        excused = sum(max(0, min(ended, end) - max(began, start)) for start, end in outages)
        if (waited := (ended - began - excused) * 1000) > CURRENT_AGAIN_MS:
            yield (
                f"the last of {watchers} {cohort} watchers cut off at {began:.3f} s was current at"
                f" {ended:.3f} s, after {waited:.0f} ms with a quorum, over {CURRENT_AGAIN_MS}"
            )
