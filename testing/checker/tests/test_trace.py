"""Every timely bid that lost, and every late error, has a cause or is untraced."""

import unittest

from audit.in_time import Frozen
from audit.record import NO_ANSWER, REFUSED
from audit.trace import LOST, SLOW, STRUCK, UNTRACED, LeaseChange, by_the_logs, traces

from .sample import T, faultless, sighting

STRIKE = [Frozen(0, T - 5, T + 5)]


class Traces(unittest.TestCase):
    """The lot ends 1 s in, and its last bid is refused as closed."""

    def setUp(self) -> None:
        self.record = faultless()
        self.late = self.record.attempts[-1]._replace(gateway=0)

    def causes(self, frozen: list[Frozen]) -> list[tuple[str, str]]:
        return [(trace.kind, trace.cause) for trace in traces(self.record, frozen)]

    def fail_first(self, sent: float, done: float, body: str = "silence") -> None:
        copy = self.late._replace(sent=T + sent, done=T + done, status=NO_ANSWER, body=body)
        self.record.attempts.insert(-1, copy)

    def test_a_late_bid_needs_no_cause(self) -> None:
        self.assertEqual([], self.causes([]))

    def test_a_timely_bid_needs_one_though_nothing_shows_that_it_was_read(self) -> None:
        self.fail_first(0.8, 1.1)
        self.assertEqual([(LOST, UNTRACED)], self.causes([]))
        self.assertEqual([(LOST, STRUCK)], self.causes(STRIKE))

    def test_one_copy_does_not_excuse_another(self) -> None:
        self.fail_first(0.8, 0.81, REFUSED)
        self.assertEqual([(LOST, "its gateway was down")], self.causes([]))
        self.fail_first(0.7, 1.1)
        self.assertEqual([(LOST, UNTRACED)], self.causes([]))

    def test_a_short_stall_excuses_only_a_bid_that_more_input_followed(self) -> None:
        self.record.attempts[-1] = self.late._replace(stream="s", sent=T + 0.8, done=T + 1.2)
        self.assertEqual([(LOST, STRUCK)], self.causes(STRIKE))
        self.record.sightings.append(sighting(1.3, 4, asked=T + 1.1))
        self.assertIn("more input", self.causes(STRIKE)[0][1])
        self.assertEqual([(LOST, UNTRACED)], self.causes([]))

    def test_only_a_freeze_excuses_a_late_error(self) -> None:
        self.fail_first(2, 5.1)
        self.assertEqual([(SLOW, "its gateway was frozen")], self.causes(STRIKE))
        self.assertEqual([(SLOW, UNTRACED)], self.causes([STRIKE[0]._replace(stopped=False)]))

    def test_a_strike_excuses_only_a_gateway_whose_lease_ended_in_time(self) -> None:
        self.fail_first(-2, 0.9)
        (trace,) = traces(self.record, STRIKE)

        def is_traced(*changes: tuple[float, bool]) -> bool:
            logged = [LeaseChange(T + at, trace.shard, "g", held) for at, held in changes]
            return by_the_logs(trace, "g", logged).cause != UNTRACED

        self.assertTrue(is_traced((-3, False)))
        self.assertTrue(is_traced((-1, False)))
        self.assertFalse(is_traced())
        self.assertFalse(is_traced((-4, False), (-3, True)))
        self.assertFalse(is_traced((-0.5, False)))
