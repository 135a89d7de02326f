import unittest

from audit.aids import aids_follow_the_rules
from audit.record import Json


def _step(route: str, body: Json, ask: int, calls: list[list[str]]) -> Json:
    after = {"lot": "1", "price": 100, "ask": ask, "leader_source": "floor"}
    sent = {"route": route, "body": body, "bidder": "", "answers": [[200, "{}"]] * 2}
    screens = {"said": "Hush", "shown": ["Hush"] * 2, "order": ["1", "0"], "calls": calls}
    return sent | screens | {"after": after}


def _lot() -> list[Json]:
    return [
        _step("rostrum", {"action": "bid", "amount": 100, "source": "floor"}, 110, []),
        _step("rostrum", {"action": "step", "amount": 3}, 103, []),
        _step("calls", {"bidder": "b0"}, 103, [["1", "b0"]]),
    ]


class AidsTest(unittest.TestCase):
    def test_a_true_record_passes(self) -> None:
        self.assertEqual(list(aids_follow_the_rules([_lot()])), [])

    def test_whatever_a_screen_gets_wrong_is_found(self) -> None:
        after = _lot()[-1]["after"]
        wrongs: list[Json] = [
            {"calls": []},
            {"order": ["0", "1"]},
            {"shown": ["Hush", None]},
            {"after": after | {"ask": 110}},
            {"after": after | {"leader_source": "internet"}},
        ]
        for wrong in wrongs:
            steps = _lot()
            steps[-1] |= wrong
            self.assertTrue(list(aids_follow_the_rules([steps])), wrong)
