"""The judge of corrections, on the worked example of a struck bid."""

import unittest

from audit.record import Json
from audit.slips import corrections_follow_the_rules


def _step(route: str, body: Json, bidder: str, leader: str, price: int) -> Json:
    after = {"leader": leader, "price": price}
    answers = [[200, "{}"], [200, "{}"]]
    return {"route": route, "body": body, "bidder": bidder, "answers": answers, "after": after}


def _faults(strike: Json) -> list[str]:
    bids = [
        _step("bids", {"amount": 300, "kind": "max"}, "a", "a", 100),
        _step("bids", {"amount": 1100, "kind": "exact"}, "b", "b", 1100),
        _step("bids", {"amount": 1200, "kind": "exact"}, "c", "c", 1200),
    ]
    return list(corrections_follow_the_rules([[*bids, strike | {"struck": 1}]]))


class Slips(unittest.TestCase):
    def test_a_right_strike_passes(self) -> None:
        self.assertEqual([], _faults(_step("reoffer", {}, "", "c", 310)))

    def test_paying_for_the_slip_is_caught(self) -> None:
        self.assertIn("310", _faults(_step("reoffer", {}, "", "c", 1200))[0])

    def test_a_telephone_bid_that_becomes_a_maximum_is_caught(self) -> None:
        by_telephone = {"amount": 1110, "kind": "exact", "source": "telephone"}
        steps = [
            _step("bids", {"amount": 300, "kind": "max"}, "a", "a", 100),
            _step("bids", {"amount": 1100, "kind": "exact"}, "b", "b", 1100),
            _step("bids", by_telephone, "c", "c", 1110),
            _step("reoffer", {}, "", "c", 310) | {"struck": 1},
        ]
        (fault,) = corrections_follow_the_rules([steps])
        self.assertIn("'a', 120", fault)

    def test_a_strike_that_parts_lowered_maximums_is_caught(self) -> None:
        steps = [
            _step("bids", {"amount": 900, "kind": "max"}, "a", "a", 100),
            _step("bids", {"amount": 1000, "kind": "max"}, "a", "a", 100),
            _step("maximum", {"amount": 300}, "", "a", 100),
            _step("reoffer", {}, "", "a", 100) | {"struck": 1},
        ]
        (fault,) = corrections_follow_the_rules([steps])
        self.assertIn("(False, 'a', 100)", fault)

    def test_a_retry_that_differs_is_caught(self) -> None:
        strike = _step("reoffer", {}, "", "c", 310) | {"answers": [[200, "{}"], [409, "{}"]]}
        self.assertIn("another answer", _faults(strike)[0])

    def test_a_buyer_who_still_owes_after_a_cancellation_is_caught(self) -> None:
        steps = [
            _step("bids", {"amount": 100, "kind": "max"}, "a", "a", 100),
            _step("rostrum", {"action": "confirm"}, "", "a", 100),
            _step("adjustments", {"outcome": "cancelled"}, "", "a", 100),
        ]
        for step in steps[1:]:
            step["after"]["settlement"] = {"buyer": "a", "adjustments": []}
        (fault,) = corrections_follow_the_rules([steps])
        self.assertIn("the buyer should be None", fault)
