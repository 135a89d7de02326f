"""The judge of conditions of sale."""

import json
import unittest

from audit.conditions import conditions_bind


def _faults(first_bid: str | None, logged: list[int]) -> int:
    sent = [
        ({"text": "One"}, None),
        ({"amount": 1}, first_bid),
        ({"accepts_conditions": 1}, None),
        ({"amount": 2}, None),
    ]
    steps = [{"body": b, "answers": [[0, json.dumps({"code": code})]] * 2} for b, code in sent]
    return len(list(conditions_bind({"steps": steps, "logged": logged})))


class Conditions(unittest.TestCase):
    def test_a_right_record_passes(self) -> None:
        self.assertEqual(0, _faults("conditions_not_accepted", [1]))

    def test_an_early_bid_and_a_lost_acceptance_are_caught(self) -> None:
        self.assertEqual([1, 1], [_faults(None, [1]), _faults("conditions_not_accepted", [])])
