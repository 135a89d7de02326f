import json
import unittest

from audit.record import Json
from audit.sealed import sealed_books_follow_the_rules


def _step(route: str, body: Json, status: int, **after: object) -> Json:
    answer = [status, json.dumps({"standing": "held", "price": None})]
    state = {"version": 1, "bids": 0, "price": None} | after
    return {"route": route, "body": body, "bidder": "", "answers": [answer] * 2, "after": state}


def _lot() -> list[Json]:
    return [
        _step("bids", {"bidder": "b0", "amount": 200}, 201),
        _step("bids", {"bidder": "b1", "amount": 180}, 201),
        _step("sealed-bids/cancel", {"bidder": "b0", "amount": 200}, 200),
        _step("rostrum", {"action": "open"}, 200, leader="b1", price=150),
    ]


class SealedTest(unittest.TestCase):
    def test_a_true_record_passes(self) -> None:
        self.assertEqual(list(sealed_books_follow_the_rules([_lot()])), [])

    def test_a_leak_or_a_wrong_opening_is_found(self) -> None:
        for place, wrong in [(0, {"version": 2}), (1, {"price": 150}), (3, {"leader": "b0"})]:
            steps = _lot()
            steps[place]["after"] |= wrong
            self.assertTrue(list(sealed_books_follow_the_rules([steps])), wrong)

    def test_a_wrong_line_is_found(self) -> None:
        for royalty, faults in [(6, 0), (7, 1)]:
            amounts = {"premium": 38, "royalty": royalty, "tax": 8}
            lines = [{"code": code, "amount": amount} for code, amount in amounts.items()]
            owed = {"buyer": "b1", "hammer": 150, "premium": 44, "tax": 8, "total": 202}
            steps = _lot()
            steps[-1]["after"] |= {"status": "sold", "settlement": owed | {"lines": lines}}
            self.assertEqual(len(list(sealed_books_follow_the_rules([steps]))), faults)
