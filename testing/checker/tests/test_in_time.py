"""The sample's lot ends at 1 s. Each test retells how its last bid came to be refused."""

import json
import unittest

from audit.figures import measure
from audit.in_time import Frozen, bids_in_time_are_heard, pauses_in_time_count, timely_refusals
from audit.judge import violations
from audit.record import NO_ANSWER, Attempt, Note, rfc3339

from .sample import T, attempt, bid, faultless

LATE = faultless().attempts[-1]


def copy(sent: float, done: float, status: int, body: str) -> Attempt:
    times = LATE._replace(sent=T + sent, written=T + sent, done=T + done)
    return times._replace(gateway=0, status=status, body=body)


def closed(sent: float, received: float | None = None, done: float = 1.21) -> Attempt:
    said = {} if received is None else {"received_at": rfc3339(T + received)}
    return copy(sent, done, 409, json.dumps(json.loads(LATE.body) | said))


def shed(sent: float, done: float) -> Attempt:
    return copy(sent, done, 503, '{"code": "overloaded"}')


class InTime(unittest.TestCase):
    def setUp(self) -> None:
        self.record = faultless()
        self.history = self.record.histories["1"]
        self.frozen: list[Frozen] = []

    def accused(self, *copies: Attempt) -> bool:
        self.record.attempts[2:] = copies
        return bool(list(bids_in_time_are_heard(self.record, self.frozen)))

    def late_refusals(self) -> int:
        return measure(self.record, [0], self.frozen)[0].counts["late refusals"]

    def broken(self) -> list[str]:
        return [name for name, found in violations(self.record, [], []).items() if found]

    def test_a_bid_is_judged_by_when_the_gateway_read_it(self) -> None:
        self.assertFalse(self.accused(closed(0.85, 0.901)))
        self.assertTrue(self.accused(closed(0.85, 0.9)))
        self.assertEqual(["7 bids in time are heard"], self.broken())

    def test_a_far_bids_early_date_says_nothing_of_the_clock(self) -> None:
        far = attempt(bid(0.9, 3, 160, "C1", 100, code="too_low"), 1.05)._replace(done=T + 1.35)
        self.record.attempts = [it._replace(done=it.sent + 0.3) for it in self.record.attempts]
        self.assertFalse(self.accused(far, closed(0.95, done=1.5)))
        self.assertTrue(self.accused(far, closed(0.89, done=1.5)))

    def pause_lost(self, written: float) -> bool:
        copy = Note("pause_written", T + written, who="0", value=T + 1.5)
        self.record.notes = [copy, Note("pause", T + 1.5, value=T + 2)]
        return bool(list(pauses_in_time_count(self.record, self.frozen)))

    def test_a_lot_may_not_end_after_a_timely_pause(self) -> None:
        self.assertTrue(self.pause_lost(0.6))
        self.assertFalse(self.pause_lost(0.9))
        self.frozen = [Frozen(0, T + 0.7, T + 1.4)]
        self.assertFalse(self.pause_lost(0.6))

    def test_a_pong_outweighs_what_the_refusal_says(self) -> None:
        self.assertTrue(self.accused(closed(0.85, 1.2)._replace(pong=T + 0.89)))
        self.assertFalse(self.accused(closed(0.85, 1.2)._replace(pong=T + 0.91)))

    def test_a_bid_that_lay_unread_is_counted_but_accuses_nobody(self) -> None:
        self.assertFalse(self.accused(closed(0.3, 1.2)))
        self.assertEqual(1, self.late_refusals())

    def excuses(self, *copies: Attempt) -> list[str | None]:
        self.record.attempts[2:] = copies
        return [excuse for _, excuse in timely_refusals(self.record, self.frozen)]

    def test_a_bidder_who_kept_trying_may_not_be_kept_out(self) -> None:
        lost = [copy(at, at + 0.9, NO_ANSWER, "silence") for at in (-2, -1, 0)]
        self.assertEqual([None], self.excuses(*lost, closed(1.1, 1.1)))
        self.assertIn("7 no bidder is kept out", self.broken())
        self.assertEqual([None], self.excuses(closed(0.3, 1.2)))
        self.assertEqual([None], self.excuses(shed(-1.2, -1.1), closed(-1, 1.2)))

    def test_each_excuse_is_one_that_the_promise_names(self) -> None:
        late = closed(1.1, 1.1)
        self.assertEqual([], self.excuses(late))
        self.assertEqual(["rate limit"], self.excuses(copy(0, 0.1, 429, "{}"), late))
        self.assertEqual(["slow retry"], self.excuses(shed(-1, -0.9), late))
        self.assertEqual(["failed gateway"], self.excuses(copy(0, 1, NO_ANSWER, "silence"), late))
        self.assertEqual(["short delay"], self.excuses(closed(0.5, 1.2)))
        counts = measure(self.record, [0], self.frozen)[0].counts
        self.assertEqual(1, counts["closed, but excused: short delay"])

    def test_time_at_a_frozen_gateway_or_in_the_checkers_own_stall_is_excused(self) -> None:
        self.frozen = [Frozen(0, T - 5, T + 1.1)]
        self.assertEqual(["failed gateway"], self.excuses(closed(-4, 1.2)))
        self.frozen, self.record.notes = [], [Note("stall", T - 4, value=4.8)]
        self.assertEqual(["short delay"], self.excuses(closed(-4, 1.2)))

    def test_the_writing_counts_if_the_refusal_does_not_say(self) -> None:
        self.assertTrue(self.accused(closed(0.85)))
        self.assertFalse(self.accused(closed(0.901)))
        self.assertEqual(0, self.late_refusals())

    def test_a_client_that_wrote_late_or_into_a_full_socket(self) -> None:
        self.assertFalse(self.accused(closed(0.5)._replace(written=T + 0.95)))
        self.assertFalse(self.accused(closed(0.5)._replace(written=None)))

    def test_a_reading_from_before_the_bid_was_sent(self) -> None:
        self.assertFalse(self.accused(closed(0.99, -3600)))

    def test_shedding_must_move_the_end(self) -> None:
        self.assertTrue(self.accused(shed(0.7, 0.8), closed(1.2, 1.2)))

    def test_a_503_that_may_have_been_read_late(self) -> None:
        self.assertFalse(self.accused(shed(0.7, 0.95), closed(1.2, 1.2)))
        self.assertEqual(1, self.late_refusals())

    def test_a_bidder_who_dawdles(self) -> None:
        self.assertFalse(self.accused(shed(0, 0.1), closed(1.2, 1.2)))

    def test_shedding_that_ended_long_before_the_end(self) -> None:
        self.assertFalse(self.accused(shed(-1.2, -1.1), closed(-1, 1.2)))

    def test_a_copy_that_was_rate_limited_or_never_answered(self) -> None:
        self.assertFalse(self.accused(copy(0.7, 0.8, 429, "{}"), closed(1.2)))
        self.assertFalse(self.accused(copy(0.7, 0.8, NO_ANSWER, "silence"), closed(1.2)))

    def test_only_the_frozen_gateway_is_excused_and_only_then(self) -> None:
        self.frozen = [Frozen(1, T + 0.8, T + 1.2), Frozen(0, T, T + 0.5)]
        self.assertTrue(self.accused(closed(0.7, 0.7)))
        self.frozen = [Frozen(0, T + 0.8, T + 1.2)]
        self.assertFalse(self.accused(closed(0.7, 0.7)))
        self.assertEqual(0, self.late_refusals())

    def test_a_server_whose_clock_is_ahead(self) -> None:
        self.record.attempts[:2] = [attempt(self.history[1], -0.1), attempt(self.history[2], 0)]
        self.assertFalse(self.accused(closed(0.75, done=1.01)))
        self.assertTrue(self.accused(closed(0.65, done=1.01)))

    def test_a_clock_that_jumped_ahead(self) -> None:
        self.assertFalse(self.accused(closed(0.5, done=0.51)))

    def test_no_number_of_gaps_excuses_a_refusal(self) -> None:
        for gaps, moved in (2, 6), (3, 6), (3, 60):
            for event in self.history[3:]:
                event.update(version=4 + gaps, ends_at=rfc3339(T + 1 + moved))
            self.assertTrue(self.accused(closed(0.7, 0.7)))

    def test_a_503_leaves_two_seconds_though_nobody_retries(self) -> None:
        for refusal, broken in (
            (shed(-0.8, -0.7), True),
            (shed(-1, -0.9), False),
            (shed(1, 2), False),
        ):
            self.record.attempts[3:] = [refusal._replace(key="B3")]
            self.assertEqual(broken, "7 refusals leave time" in self.broken())

    def test_a_bid_sent_after_the_end_loses_whatever_its_stamp(self) -> None:
        for sent, broken in (1.1, False), (1.12, True):
            self.record.attempts[1] = attempt(self.history[2], sent)
            self.assertEqual(broken, "7 late bids lose" in self.broken())

    def test_a_late_bid_is_not_excused_by_the_soft_close_that_it_caused(self) -> None:
        self.record.terms["soft_close_ms"] = 1000
        self.history[2]["ends_at"] = rfc3339(T + 1.2)
        self.record.attempts[1] = attempt(self.history[2], 1.15)
        self.assertIn("7 late bids lose", self.broken())

    def test_every_copy_gets_the_same_time_of_reading(self) -> None:
        self.record.attempts[2:] = closed(1.19, 1.2), closed(2, 2, 2.01)
        self.assertEqual(["1 retries repeat"], self.broken())

    def test_a_close_may_wait_for_a_bid_that_was_in_time(self) -> None:
        close, refusal = self.history[3:]
        refusal.update(version=3, status="open")
        held = bid(0.85, 3, 160, "A2", 210, standing="leading")
        self.history[3:] = refusal, held, close | {"at": rfc3339(T + 3.5)}
        self.record.attempts[2:] = attempt(held, 0.85)._replace(done=T + 3), attempt(refusal, 1.2)
        del self.record.terms["default_limit"]
        self.assertEqual([], self.broken())
        held["at"] = rfc3339(T + 0.15)
        self.assertIn("6 histories follow the rules", self.broken())
