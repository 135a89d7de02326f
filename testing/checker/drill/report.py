"""Reads what a run's machines wrote, gathered under one folder, and lists every miss."""

import csv
import json
import re
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

from audit import fencing
from audit.figures import ONSET_S
from audit.judge import violations_by_the_logs, violations_on_the_wire
from audit.owners import takeovers_under, without_hand_overs
from audit.record import DELIVERIES, Delivery, Json, Window, millis
from audit.trace import UNTRACED, Trace, by_the_logs, lease_changes

from . import aims
from .counters import COUNTERS
from .machine import FIGURES, RECOVERIES, STEPS
from .timetable import STORM_EARLY_S, STRAY_S, Aim, Timetable

TRACES = "traces.txt"
LEDGER_MB = 1500
TIMERS_RATIO = 1.5
STAMP_S = 0.002  # A storm's start is rounded down to a millisecond.
STORM_FIGURES = """seed bids unanswered violations errors overtaken longest_gap_ms slowest_error_ms
    receipt_p99_ms bid_to_screen_p99_ms current_again_max_ms worker_stall_max_ms
    late_refusals extensions close_lateness_max_ms""".split()


def _json_lines(path: Path) -> list[Json]:
    return [json.loads(line) for line in path.read_text().splitlines()]


def _listed(values: Json) -> str:
    return ", ".join(f"{name} {value}" for name, value in values.items() if value)


def _storm_start(log: Path) -> float | None:
    found = re.search(r"the bids start at (\S+)", log.read_text())
    return millis(found[1]) / 1000 if found else None


def _recoveries(table: Path, storm_began: float) -> list[aims.Recovery]:
    return [
        aims.Recovery(
            row["cohort"],
            int(row["watchers"]),
            storm_began + float(row["from_ms"]) / 1000,
            storm_began + float(row["to_ms"] or "inf") / 1000,
        )
        for row in csv.DictReader(table.read_text().splitlines())
    ]


class Report:
    """Each part prints its figures, and yields its misses."""

    def __init__(self, timetable: Timetable, folder: Path) -> None:
        self._timetable = timetable
        self._folder = folder
        self._figures = json.loads(self._one(FIGURES).read_text())
        self._phases: list[Json] = self._figures["phases"][1:]
        self._start = self._phases[0]["at"]
        self._spans = [(a["at"], b["at"]) for a, b in zip(self._phases, self._phases[1:])]
        self._counters = {path.parent.name: _json_lines(path) for path in self._all(COUNTERS)}
        self._changes = takeovers_under(folder)
        self._storm_rows = [
            (start + int(row["ms"]) / 1000, row)
            for timeline in self._all("storm-*.csv")
            if (start := _storm_start(timeline.with_suffix(".log")))
            for row in csv.DictReader(timeline.read_text().splitlines())
        ]

    def _all(self, pattern: str) -> list[Path]:
        return sorted(self._folder.rglob(pattern))

    def _one(self, name: str) -> Path:
        (path,) = self._all(name)
        return path

    def misses(self) -> list[str]:
        parts = self._periods(), self._storms(), self._restarts(), self._steps(), self._promises()
        return [miss for part in (*parts, self._traces()) for miss in part]

    def _periods(self) -> Iterator[str]:
        changes = self._changes
        for period, phase, span in zip(self._timetable.periods, self._phases, self._spans):
            title = f"{period.at:.0f} s, {period.name}"
            print(f"{title}\n  {_listed(phase['counts'])}\n  ms: {_listed(phase['worst_ms'])}")
            if waits := aims.replaced_after_ms(period.aim.replaced, span[0], changes):
                print(f"  {len(waits)} shards had a new owner within {max(waits):.0f} ms")
            missed = [*aims.of_the_checker(period.aim, phase), *self._storm_in(period.aim, span)]
            missed += aims.of_owners(period.aim, span, changes)
            if missed:
                self._print_evidence(span)
            yield from (f"{title}: {miss}" for miss in missed)
        last = self._phases[-1]
        print(f"the end\n  {_listed(last['counts'])}\n  ms: {_listed(last['worst_ms'])}")
        ending = self._timetable.periods[-1].aim._replace(
            resumes=False, first_answer_ms=None, invites=False
        )
        yield from (f"the end: {miss}" for miss in aims.of_the_checker(ending, last))

    def _storm_in(self, aim: Aim, span: Window) -> Iterator[str]:
        """The storm's bids count where they fell due, and the last may meet the next fault."""
        rows = [(at, row) for at, row in self._storm_rows if span[0] <= at < span[1]]
        if waits := [float(row["receipt_max_ms"] or "inf") for _, row in rows if int(row["bids"])]:
            errors = [(at, int(row["errors"])) for at, row in rows]
            print(f"  storm: {sum(n for _, n in errors)} errors, longest wait {max(waits):.0f} ms")
            if not aim.errors and (own := sum(n for at, n in errors if at < span[1] - STRAY_S)):
                yield f"{own} errors in the storm"
        onset = [row for at, row in self._storm_rows if span[0] <= at + ONSET_S < span[1]]
        yield from aims.of_a_storm_in_a_phase(aim, [row for _, row in rows], onset)

    def _print_evidence(self, span: Window) -> None:
        """A request that met silence was sent 5 s before."""
        for machine, lines in self._counters.items():
            if lines := [line for line in lines if span[0] - 5 < line["at"] <= span[1] + 1]:
                print(f"    {machine}: {_listed(_evidence(lines))}")

    def _storms(self) -> Iterator[str]:
        launches = [step for step in self._timetable.steps if step.action == "storm"]
        for number, step in enumerate(launches, 1):
            log = self._one(f"storm-{number}.log")
            results = [line for line in log.read_text().splitlines() if line.startswith("{")]
            if not results or not (start := _storm_start(log)):
                yield f"{log.stem} gave no result"
                continue
            figures, began = json.loads(results[-1]), start - self._start
            ended = began + float(step.values[0])
            shown = _listed({name: figures.get(name) for name in STORM_FIGURES})
            print(f"{log.stem}, {began:.0f} to {ended:.0f} s: {shown}")
            if began > step.at + STORM_EARLY_S + self._timetable.storm_lead_in:
                yield f"{log.stem} began after its first fault"
            if began < float(step.values[1]) - STAMP_S:
                yield f"{log.stem} ended before its last phase"
            during = [
                p.aim for p in self._timetable.periods if step.at + STORM_EARLY_S <= p.at < ended
            ]
            recoveries = _recoveries(log.with_suffix(RECOVERIES), began)
            missed = [*aims.of_a_storm(during, figures)]
            missed += aims.of_watchers(
                recoveries, figures["watchers_cut_off"], self._timetable.outages
            )
            yield from (f"{log.stem}: {miss}" for miss in missed)

    def _restarts(self) -> Iterator[str]:
        periods = zip(self._timetable.periods, self._phases)
        waits = [f["worst_ms"].get("first answer", 0) for p, f in periods if p.aim.first_answer_ms]
        if waits and waits[-1] > TIMERS_RATIO * waits[0]:
            yield f"a restart took {waits[-1]} ms with many timers, and {waits[0]} with few"
        lines = [line for lines in self._counters.values() for line in lines]
        peak = max(line.get(f"MB {node}", 0) for line in lines for node in self._timetable.ledgers)
        print(f"the largest ledger took {peak} MB")
        if waits and peak >= LEDGER_MB:
            yield f"a ledger took {peak} MB"

    def _steps(self) -> Iterator[str]:
        for step in (step for path in self._all(STEPS) for step in _json_lines(path)):
            late, took = step["began"] - self._start - step["due"], step["ended"] - step["began"]
            said = f"{step['due']:.0f} s, {step['node']} {step['action']}: {step['result']}".strip()
            if step["failed"]:
                yield said
            elif step["action"] == "add_timers" and self._outlasts_its_period(step):
                yield f"{said}, but too late for the restart"
            elif step["result"] not in (None, "started") or late > 0.5 or took > 0.5:
                print(f"{said} ({late:.1f} s late, took {took:.1f} s)")

    def _outlasts_its_period(self, step: Json) -> bool:
        return any(step["began"] + 1 < end < step["ended"] for _, end in self._spans)

    def _promises(self) -> Iterator[str]:
        deliveries = Delivery.load(self._one(DELIVERIES).parent)
        print(f"{self._figures['requests']} requests; {fencing.summary(deliveries)}")
        verdict = self._figures["violations"] | violations_on_the_wire(deliveries)
        verdict |= violations_by_the_logs(self._figures["sales"], self._changes)
        for check, found in verdict.items():
            if found := without_hand_overs(found, self._changes):
                yield f"{len(found)} violations of '{check}', such as {found[0]}"

    def _traces(self) -> Iterator[str]:
        """Under loss or overload a bid may lie unread, so only other phases must explain each."""
        leases, names = lease_changes(self._all("ledger-*.log")), self._timetable.entrances
        given = map(Trace._make, self._figures["traces"])
        traced = sorted(by_the_logs(trace, names[trace.gateway], leases) for trace in given)
        (self._folder / TRACES).write_text("".join(f"{trace}\n" for trace in traced))
        for (kind, cause), count in Counter(trace[:2] for trace in traced).items():
            print(f"{count} {kind}: {cause}")
        periods = zip(self._timetable.periods, self._spans)
        excused = [span for period, span in periods if not period.aim.none_shut_out]
        untraced = [
            trace
            for trace in traced
            if trace.cause == UNTRACED and not any(a <= trace.sent < b for a, b in excused)
        ]
        for kind, count in Counter(trace.kind for trace in untraced).items():
            yield f"{count} {kind} are untraced; see {TRACES}"


def _evidence(lines: list[Json]) -> Json:
    def total(*endings: str) -> int:
        return sum(v for line in lines for name, v in line.items() if name.endswith(endings))

    def peak(start: str) -> int:
        found: list[int] = [v for line in lines for k, v in line.items() if k.startswith(start)]
        return max(found, default=0)

    ticks = [(line.get("busy", 0), line.get("idle", 0)) for line in lines]
    return {
        "peak CPU %": max(100 * busy // max(1, busy + idle) for busy, idle in ticks),
        "stolen ms": total("steal") * 10,
        "segments": total("OutSegs"),
        "resent": total("RetransSegs"),
        "timeouts": total("TCPTimeouts"),
        "drops": total("drops", "Drop", "Drops", "bufErrors"),
        "peak unread": peak("unread"),
        "peak unacknowledged": peak("unacknowledged"),
        "probe gap ms": peak("probe gap"),
    }
