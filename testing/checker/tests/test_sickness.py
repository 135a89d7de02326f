"""The sample's bidding ends at 1 s, by the clock or by a hammer."""

import json
import unittest

from audit import ends, sickness
from audit.clerk import CLERK
from audit.figures import measure
from audit.in_time import Frozen, bids_in_time_are_heard, refusals_leave_time
from audit.record import NO_ANSWER, Attempt, Note, rfc3339
from drill import aims
from drill.timetable import Aim

from .sample import T, event, faultless
from .test_in_time import closed, copy, shed


def no_lease(sent: float, done: float) -> Attempt:
    said = {"code": "outcome_unknown", "detail": "this gateway has lost its lease on the sale"}
    return copy(sent, done, 503, json.dumps(said))


def unanswered(sent: float, pong: float | None) -> Attempt:
    return copy(sent, sent + 5, NO_ANSWER, "silence")._replace(pong=pong and T + pong)


class SickGateway(unittest.TestCase):
    """Gateway 0 answered the sample's first two bids, and falls sick at 0.3 s."""

    def setUp(self) -> None:
        self.record = faultless()
        self.record.attempts = [attempt._replace(gateway=0) for attempt in self.record.attempts]
        self.sick = [Frozen(0, T + 0.3, T + 9)]

    def found(self, first: Attempt) -> tuple[int, int]:
        """Violations, and bids that were kept."""
        self.record.attempts[2:] = [first, closed(1.2, 1.2)._replace(gateway=1)]
        checks = sickness.sickness_leaves_time, sickness.kept_bids
        violations, kept = (len(list(check(self.record, self.sick))) for check in checks)
        return violations, kept

    def test_a_bid_read_under_the_lease_must_move_the_end(self) -> None:
        self.assertEqual((1, 1), self.found(unanswered(0.5, pong=0.51)))
        self.assertEqual((1, 0), self.found(shed(0.5, 0.6)))

    def test_a_bid_that_is_not_shown_to_have_been_read_in_time(self) -> None:
        self.assertEqual((0, 0), self.found(unanswered(0.5, pong=None)))
        self.assertEqual((0, 0), self.found(unanswered(0.5, pong=0.91)))

    def test_a_gateway_long_sick_may_only_turn_a_bid_away_at_once(self) -> None:
        self.sick = [Frozen(0, T - 9, T + 9)]
        self.assertEqual((0, 0), self.found(no_lease(0.5, 0.6)))
        self.assertEqual((0, 1), self.found(shed(0.5, 1.1)._replace(pong=T + 0.51)))

    def test_a_gateway_that_says_it_has_no_lease_is_not_working(self) -> None:
        for first, accused in (shed(0.7, 0.8), True), (no_lease(0.7, 0.8), False):
            self.found(first)
            for check in bids_in_time_are_heard, refusals_leave_time:
                self.assertEqual(accused, any(check(self.record, [])))


class Hammer(unittest.TestCase):
    """The clerk sends it at 0.8 s."""

    def accused(self, *copies: Attempt) -> bool:
        record = faultless()
        record.terms = record.terms | {"kind": "live"}
        history = record.histories["1"]
        history.insert(3, event("hammered", 1, 4, 160, status="hammered", key="h"))
        for logged in history:
            logged["ends_at"] = None
        hammer = Attempt("1", CLERK, "h", 3, "hammer", "", T + 0.8, T + 1, 200, "{}")
        record.attempts[2:] = [hammer, *copies]
        return any(sickness.hammers_wait(record, []))

    def test_it_waits_for_a_bid_that_was_read_before_it_was_sent(self) -> None:
        self.assertTrue(self.accused(closed(0.6)._replace(pong=T + 0.69)))
        self.assertFalse(self.accused(closed(0.6)._replace(pong=T + 0.71)))

    def test_it_waits_for_the_retry_of_a_bid_that_was_turned_away(self) -> None:
        self.assertTrue(self.accused(shed(0.5, 0.6), closed(1.2)))
        self.assertFalse(self.accused(shed(-1, -0.95), closed(1.2)))
        self.assertFalse(self.accused(no_lease(0.5, 0.6), closed(1.2)))


class Ends(unittest.TestCase):
    def setUp(self) -> None:
        self.record = faultless()

    def test_an_end_that_moves_back_or_without_a_version(self) -> None:
        first = self.record.sightings[0]
        for version, end, wrong in (0, 0.9, False), (0, 1.1, True), (4, 1.1, True):
            self.record.sightings[0] = first._replace(version=version, ends_at=rfc3339(T + end))
            self.assertEqual(wrong, any(ends.ends_move_forward(self.record)))

    def test_a_bid_accepted_wholly_within_a_pause(self) -> None:
        for began, wrong in (0.15, True), (0.205, False):
            self.record.notes = [Note("pause", T + began, value=T + 0.5)]
            self.assertEqual(wrong, any(ends.pauses_hold(self.record)))

    def test_a_lot_that_ends_closer_behind_another_than_it_was_due(self) -> None:
        self.record.lots["2"] = {"ends_at": rfc3339(T + 2)}
        for end, bunched in (2, []), (1.5, [T + 1.5]):
            self.record.histories["2"] = [event("closed", end, 2, None, ends_at=rfc3339(T + end))]
            self.assertEqual(bunched, list(ends.bunched(self.record)))


class SparedSales(unittest.TestCase):
    def test_only_a_sale_that_avoided_the_sick_gateway_is_measured_as_spared(self) -> None:
        record = faultless()
        record.attempts = [attempt._replace(gateway=0) for attempt in record.attempts]
        for sick, late in (0, None), (1, 50):
            phase = measure(record, [0], [Frozen(sick, T, T + 2, False)])[0]
            self.assertEqual(late, phase.worst_ms.get("spared close late"))

    def test_a_late_close_misses_the_aim_and_so_does_having_no_hammer(self) -> None:
        phase = {"counts": {"receipts": 1}, "worst_ms": {"spared close late": 301}}
        self.assertEqual(
            ["no spared hammer was measured", "spared close late 301 ms, over 300"],
            list(aims.of_the_checker(Aim(spared_ms=300), phase)),
        )
