"""Plants a violation of each promise that a broadcaster makes to a page."""

import unittest

from audit.judge import violations
from audit.page import varints
from audit.record import USE_GATEWAY, Json, Note

from .sample import T, faultless

SENT_AWAY: Json = {"status": USE_GATEWAY, "body": '{"code": "use_gateway"}', "stream": "page"}


class BroadcastersTest(unittest.TestCase):
    def setUp(self) -> None:
        self.record = faultless()

    def broken(self) -> list[str]:
        return [name for name, found in violations(self.record, [], []).items() if found]

    def note(self, what: str, at: float, who: str = "A", version: int = 0) -> None:
        self.record.notes.append(Note(what, T + at, "1", who, version, "page"))

    def test_a_bid_that_is_sent_away_without_warning(self) -> None:
        copy = self.record.attempts[0]._replace(**SENT_AWAY)
        self.record.attempts.insert(0, copy)
        self.note("sent_to_gateways", 0.05)
        self.assertEqual(["7 invitations hold"], self.broken())
        self.note("sent_to_gateways", 0.105)
        self.assertEqual([], self.broken())

    def test_a_bid_that_is_sent_away_and_recorded(self) -> None:
        self.record.attempts[1] = self.record.attempts[1]._replace(invited=False, **SENT_AWAY)
        self.note("abandoned", 0.3, "B1")
        self.assertEqual(["5 refusals are honest"], self.broken())

    def test_only_an_invited_bid_must_be_heard(self) -> None:
        early = self.record.attempts[2]._replace(sent=T + 0.5, written=T + 0.5, pong=T + 0.6)
        self.record.attempts[2] = early
        self.assertEqual(["7 bids in time are heard"], self.broken())
        self.record.attempts[2] = early._replace(invited=False)
        self.assertEqual([], self.broken())

    def test_a_wrong_standing(self) -> None:
        self.note("looks_ahead", 0.3, "A", 3)
        self.note("looks_behind", 0.3, "B", 3)
        self.assertEqual([], self.broken())
        self.note("looks_ahead", 0.3, "B", 3)
        self.assertEqual(["6 standings are true"], self.broken())

    def test_an_old_price_that_looks_current(self) -> None:
        self.note("looks_current", 5.2, version=2)
        self.assertEqual([], self.broken())
        self.note("looks_current", 5.3, version=2)
        self.assertEqual(["6 old prices are marked"], self.broken())

    def test_varints(self) -> None:
        self.assertEqual([1, 300, 0], list(varints(b"\x01\xac\x02\x00")))
