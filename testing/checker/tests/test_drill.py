"""The timetables are sound, and each kind of miss is reported."""

import unittest
from math import inf
from pathlib import Path

from audit.owners import takeovers
from audit.record import Clock, Json, rfc3339
from drill import aims
from drill.actions import Actions
from drill.closes import HEARD, overloaded
from drill.local import play
from drill.one_machine import OneMachineActions
from drill.pace import READINGS, Pace
from drill.parts import HEALED, NO_ERRORS, OUTAGE, TAKEOVER
from drill.runs import RUNS, faults
from drill.timetable import Aim

from .sample import T


def logged(at: float, what: str, shard: int, more: str = "") -> str:
    return f'time={rfc3339(T + at)} level=INFO logger=L msg="{what}" shard="{shard}"{more}\n'


class Timetables(unittest.TestCase):
    def test_every_step_is_an_action_of_a_node(self) -> None:
        for timetable in (make() for make in RUNS.values()):
            for step in timetable.steps:
                self.assertIn(step.node, timetable.nodes)
                actions = OneMachineActions if timetable.on_one_machine else Actions
                self.assertTrue(callable(getattr(actions, step.action)))

    def test_every_ledger_is_struck_but_only_a_minority_loses_disks(self) -> None:
        spoiling = ("empty_disk", "damage_disk", "restore_old_disk")
        for replicas in (3, 5):
            timetable = faults(replicas)
            paused = {step.node for step in timetable.steps if step.action == "pause"}
            spoilt = {step.node for step in timetable.steps if step.action in spoiling}
            self.assertEqual(set(timetable.ledgers), paused)
            self.assertEqual(replicas // 2, len(spoilt))

    def test_the_judge_is_told_when_a_gateway_is_frozen(self) -> None:
        self.assertEqual([(0, 3.73, 11)], RUNS["close-gateway-frozen"]().frozen_gateways)
        self.assertEqual([], RUNS["close-owner-frozen"]().frozen_gateways)

    def test_a_run_that_sets_clocks_or_fills_disks_is_not_played_locally(self) -> None:
        with self.assertRaisesRegex(SystemExit, "fill_disk.*shift_clock"):
            play("faults-3", faults(3), Path("gavel"), Path("unused"))

    def test_clocks_end_right(self) -> None:
        shifts = [step.values[0] for step in faults(3).steps if step.action == "shift_clock"]
        self.assertEqual(0, sum(map(float, shifts)))

    def test_a_storm_is_told_when_to_begin_and_ends_with_a_phase(self) -> None:
        timetable = faults(3)
        storms = [step.values for step in timetable.steps if step.action == "storm"]
        follow = [p.at for p in timetable.periods[1:] if p.name in ("a storm begins", "no fault")]
        del follow[-1]  # The last storm begins after the calm.
        self.assertEqual([*follow, timetable.now], [sum(map(float, storm)) for storm in storms])


class SetClock(Clock):
    time = 0.0

    def now(self) -> float:
        return self.time


class Pacing(unittest.TestCase):
    def test_a_machine_is_behind_the_client_by_its_quickest_probe_whatever_it_was_told(
        self,
    ) -> None:
        for error in (-0.1, -0.008, 0, 0.1):
            clock = SetClock()
            pace = Pace(clock, 100 + error)
            for sent, trip in (1, 0.03), (2, 0.001), (3, 0.5):
                clock.time = 100 + sent + trip
                pace.heard(sent)
            clock.time = 120
            self.assertAlmostEqual(19.999, pace.elapsed())

    def test_a_clock_that_gains_does_not_get_ahead(self) -> None:
        clock = SetClock()
        pace = Pace(clock, 0)
        pace.heard(0)
        clock.time = 600.01
        for _ in range(READINGS):
            pace.heard(600)
        self.assertAlmostEqual(600, pace.elapsed())


class Watchers(unittest.TestCase):
    """In `faults-3`, the ledgers are cut from each other from 337 to 347 s."""

    def missed(self, began: float, ended: float, cut_off: int = 1) -> list[str]:
        recovery = aims.Recovery("slow", 1, began, ended)
        return list(aims.of_watchers([recovery], cut_off, faults(3).outages))

    def test_five_seconds_with_a_quorum_are_allowed(self) -> None:
        for began, ended in (320, 325), (339, 352), (335, 350):
            self.assertEqual([], self.missed(began, ended))
            self.assertEqual(1, len(self.missed(began, ended + 0.001)))

    def test_a_miss_names_the_cohort_and_the_times(self) -> None:
        said = "the last of 1 slow watchers cut off at 334.000 s was current at 350.000 s,"
        self.assertEqual([f"{said} after 6000 ms with a quorum, over 5000"], self.missed(334, 350))

    def test_a_recovery_that_never_ends_or_is_not_recorded(self) -> None:
        self.assertEqual(1, len(self.missed(339, inf)))
        self.assertEqual(1, len(self.missed(320, 321, cut_off=2)))


class Misses(unittest.TestCase):
    def missed(self, aim: Aim, counts: Json, **worst_ms: int) -> list[str]:
        return list(aims.of_the_checker(aim, {"counts": counts, "worst_ms": worst_ms}))

    def test_a_gap_at_the_limit_and_over_it(self) -> None:
        self.assertEqual([], self.missed(NO_ERRORS, {"receipts": 1}, gap=1000))
        self.assertEqual(
            ["gap 1001 ms, over 1000"], self.missed(NO_ERRORS, {"receipts": 1}, gap=1001)
        )

    def test_an_outage_allows_only_its_two_errors_and_only_promptly(self) -> None:
        self.assertEqual(
            [], self.missed(OUTAGE, {"no_quorum": 1, "outcome_unknown": 1}, error=3000)
        )
        found = self.missed(OUTAGE, {"silence": 2, "overloaded": 1}, error=3001)
        self.assertEqual(["error 3001 ms, over 3000", "2 silence", "1 overloaded"], found)

    def test_a_late_refusal_is_a_miss_unless_the_aim_allows_it(self) -> None:
        counts = {"receipts": 1, "late refusals": 2, "extensions": 1}
        self.assertEqual([], self.missed(Aim(none_shut_out=False), counts))
        self.assertEqual(self.missed(HEARD, counts), self.missed(NO_ERRORS, counts))
        self.assertIn("2 bids that were written in time", self.missed(HEARD, counts)[0])

    def test_bidding_that_does_not_resume(self) -> None:
        self.assertEqual(["no receipt"], self.missed(NO_ERRORS, {}))

    def test_an_election_counts_and_a_hand_over_does_not(self) -> None:
        logs = {"a": logged(1, "handing over", 1, ' to="b"'), "b": logged(1.1, "owning", 1)}
        self.assertEqual([], list(aims.of_owners(HEALED, (T, T + 4), takeovers(logs))))
        logs["b"] += logged(2, "owning", 2)
        found = list(aims.of_owners(HEALED, (T, T + 4), takeovers(logs)))
        self.assertEqual(["1 elections, the first 2.0 s in"], found)

    def test_an_owner_that_is_replaced_late_or_never(self) -> None:
        logs = {
            "a": "".join(logged(-9, "owning", shard) for shard in (1, 2, 3)),
            "b": logged(1.9, "owning", 1) + logged(2.1, "owning", 2),
        }
        aim = TAKEOVER._replace(replaced=("a",))
        found = list(aims.of_owners(aim, (T, T + 4), takeovers(logs)))
        self.assertEqual(["2 of 3 shards kept their owner for over 2000 ms"], found)

    def test_a_storm_is_held_to_each_phases_own_aim(self) -> None:
        rows = [{"error_codes": "no_quorum", "gap_ms": "1500", "bid_to_screen_max_ms": "17400.0"}]
        lag = "the storm's bid_to_screen_max_ms 17400, over 5000"
        self.assertEqual([], list(aims.of_a_storm_in_a_phase(OUTAGE, rows, rows)))
        self.assertEqual([lag], list(aims.of_a_storm_in_a_phase(TAKEOVER, rows, rows)))
        self.assertEqual(
            ["the storm got no_quorum", "the storm's gap_ms 1500, over 1000", lag],
            list(aims.of_a_storm_in_a_phase(NO_ERRORS, rows, rows)),
        )

    def test_an_overload_that_overloads_nothing(self) -> None:
        during = [period.aim for period in overloaded().periods]
        figures: Json = {"violations": 0, "unanswered": 0, "errors": {}}
        figures |= {"longest_gap_ms": 0, "slowest_error_ms": 0}
        self.assertEqual(
            ["no bid was refused as overloaded"], list(aims.of_a_storm(during, figures))
        )
        figures["errors"] = {"overloaded": 1}
        self.assertEqual([], list(aims.of_a_storm(during, figures)))

    def test_a_storm_that_never_recovers(self) -> None:
        figures: Json = {"violations": 0, "unanswered": 7, "errors": {}}
        figures |= {"longest_gap_ms": None, "slowest_error_ms": 0}
        found = list(aims.of_a_storm([NO_ERRORS, TAKEOVER], figures))
        self.assertEqual(["7 unanswered", "longest_gap_ms None, over 2000"], found)
