"""One machine's part in a run. It follows the client's clock, and takes no orders."""

import json
import os
import shutil
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from subprocess import CalledProcessError

from audit.record import Clock

from .actions import Actions
from .counters import PROBE_GAP_S, watch
from .one_machine import OneMachineActions
from .pace import Pace
from .processes import Processes
from .site import AUDIT, AUTHORITY, Site
from .timetable import CLIENT, STRAY_S, Timetable

STEPS, PHASES, FIGURES = "steps.jsonl", "phases.txt", "figures.json"
RECOVERIES = ".recoveries"
AFTERMATH_S = 120


def _actions(
    site: Site, timetable: Timetable, node: str, start: float = 0, rehearsal: bool = False
) -> Actions:
    if timetable.on_one_machine:
        return OneMachineActions(site, timetable, node, start)
    return Actions(site, node, start, rehearsal)


def found(site: Site, timetable: Timetable) -> None:
    """Starts this machine's nodes for the first time. The client founds the cluster."""
    for node in site.here:
        if node != CLIENT:
            Actions(site, node).keep_distance()
            _actions(site, timetable, node).start()
    if CLIENT in site.here:
        Actions(site, CLIENT).found()
        authority = _actions(site, timetable, CLIENT).authority()
        (site.work / AUTHORITY).write_bytes(authority)


class Machine:
    def __init__(self, site: Site, timetable: Timetable, start: float, rehearsal: bool) -> None:
        self._site = site
        self._timetable = timetable
        self._start = start
        self._rehearsal = rehearsal
        self._clock = Clock()
        self._pace = Pace(self._clock, start)
        self._processes = Processes(site)

    def follow(self, since: float) -> None:
        """Skips the steps before `since`, which were done before the machine lost power."""
        sends_probes = CLIENT in self._site.here or not self._timetable.on_one_machine
        watch(self._site, self._processes, self._clock, self._pace, sends_probes)
        with ThreadPoolExecutor(len(self._site.here)) as pool:
            list(pool.map(partial(self._play, since), self._site.here))
        if CLIENT not in self._site.here:
            self._wait_until(self._timetable.now + AFTERMATH_S)

    def _wait_until(self, at: float) -> None:
        while (left := at - self._pace.elapsed()) > 0:
            time.sleep(min(left, PROBE_GAP_S))

    def _note(self, node: str, action: str, due: float, work: Callable[[], object]) -> None:
        self._wait_until(due)
        began, failed = self._clock.now(), False
        try:
            result = work()
        except (OSError, RuntimeError, ValueError, CalledProcessError) as error:
            result, failed = str(error), True
        times = {"due": due, "began": began, "ended": self._clock.now()}
        line = {"node": node, "action": action, **times, "failed": failed, "result": result}
        with (self._site.out / STEPS).open("a") as file:
            print(json.dumps(line), file=file)

    def _play(self, since: float, node: str) -> None:
        actions = _actions(self._site, self._timetable, node, self._start, self._rehearsal)
        if node == CLIENT:
            os.environ["SSL_CERT_FILE"] = str(self._site.work / AUTHORITY)
            self._wait_until(-self._timetable.lead_in_s)
            checker = self._processes.spawn("record", self._record_command())
        for number in range(self._timetable.busy_loops if node in self._site.ledgers else 0):
            self._processes.spawn(f"busy-{number}", [sys.executable, "-c", "while True: pass"])
        for step in sorted(self._timetable.steps, key=lambda step: step.at):
            if step.node == node and step.at >= since:
                work = partial(getattr(actions, step.action), *step.values)
                self._note(node, step.action, step.at, work)
        if node == CLIENT:
            for process in (checker, *actions.storms):
                process.wait()
            self._note(node, "await_health", self._timetable.now, actions.await_health)
            self._note(node, "judge", self._timetable.now, self._judge)

    def _record_command(self) -> list[object]:
        load = ["--rate", self._timetable.rate, "--sales", self._timetable.sales]
        load += ["--seconds", self._timetable.seconds_of_lots, "--patience", 300]
        if self._timetable.one_end or self._timetable.geography.places:
            load += ["--start", self._start]
        if self._timetable.one_end:
            load += ["--one-end"]
        if self._timetable.broadcasters:
            load += ["--broadcasters", ",".join(self._site.broadcaster_urls)]
        if self._timetable.on_one_machine:
            load += ["--workers", 2]
        if self._timetable.corrections:
            load += ["--slips", "--pieces"]
        if self._timetable.for_sickness:
            load += ["--pings", "--pauses", "--spared", self._timetable.spared_sales]
        return [*AUDIT, "record", self._site.record, *self._site.client_options, *load]

    def _judge(self) -> None:
        """The record is large, so it is judged where it lies."""
        out = self._site.out
        for timeline in self._site.work.glob("storm-*/timeline.csv"):
            shutil.copy(timeline, out / f"{timeline.parent.name}.csv")
        for table in self._site.work.glob("storm-*/recoveries.csv"):
            shutil.copy(table, out / f"{table.parent.name}{RECOVERIES}")
        marks = [(period.at, period.name) for period in self._timetable.periods]
        marks.append((self._timetable.now, "the end"))
        (out / PHASES).write_text("".join(f"{self._start + at} {name}\n" for at, name in marks))
        options = ["--phases", out / PHASES, "--figures", out / FIGURES, "--workers", 6]
        for gateway, began, ended in self._timetable.frozen_gateways:
            options += ["--frozen", gateway, self._start + began, self._start + ended + STRAY_S]
        for gateway, began, ended in self._timetable.sicknesses:
            options += ["--sick", gateway, self._start + began, self._start + ended]
        self._processes.spawn("judge", [*AUDIT, "judge", self._site.record, *options]).wait()
