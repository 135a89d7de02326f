import unittest

from audit.either_or import either_or_buys_one, platforms_buy_and_name_once
from audit.record import Json


def _round() -> Json:
    named = {"buyer": "platform:mart:buyer:ada", "total": 135}
    sold = {"buyer": "p", "paddle": 50, "platform": "mart", "total": 135, "adjustments": [named]}
    own = {"buyer": "c", "paddle": 1, "total": 140, "adjustments": []}
    ends = [
        {
            "lot": "a",
            "price": 100,
            "leader": "p",
            "settlement": sold | {"lines": [{"code": "fee"}]},
        },
        {"lot": "b", "price": 110, "leader": "c", "settlement": own},
    ]
    body = {"amount": 100, "either_or": "g", "plus_one": True}
    steps = [{"lot": lot, "body": body, "answers": [1, 1], "after": []} for lot in "ab"]
    results = [[{"accepted": n} for n in counts] for counts in ((0, 1, 1), (0, 0, 0))]
    return {"client": "c", "steps": steps, "ends": ends, "results": results}


def _faults(played: Json) -> list[str]:
    return [*either_or_buys_one([played]), *platforms_buy_and_name_once([played])]


class EitherOrTest(unittest.TestCase):
    def test_a_true_record_passes(self) -> None:
        self.assertEqual(_faults(_round()), [])

    def test_a_second_lot_or_a_second_increment_is_found(self) -> None:
        for place, wrong in [(0, {"leader": "c"}), (1, {"price": 120})]:
            played = _round()
            played["ends"][place] |= wrong
            self.assertEqual(len(_faults(played)), 1, wrong)

    def test_a_missing_fee_or_adjustment_is_found(self) -> None:
        for member in ["lines", "adjustments"]:
            played = _round()
            played["ends"][0]["settlement"][member] = []
            self.assertEqual(len(_faults(played)), 1, member)
