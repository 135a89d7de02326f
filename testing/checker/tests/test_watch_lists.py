"""The judge of watch lists."""

import unittest

from audit.watch_lists import watch_lists_are_kept


def _faults(last: list[str]) -> list[str]:
    changes = [("PUT", "1", ["1"]), ("PUT", "2", ["1", "2"]), ("DELETE", "1", last)]
    steps = [
        {"method": method, "number": number, "after": after, "answers": [[200, "{}"]] * 2}
        for method, number, after in changes
    ]
    return list(watch_lists_are_kept(steps))


class WatchLists(unittest.TestCase):
    def test_a_right_list_passes(self) -> None:
        self.assertEqual([], _faults(["2"]))

    def test_a_lot_that_is_lost_or_comes_back_is_caught(self) -> None:
        self.assertEqual([1, 1], [len(_faults([])), len(_faults(["1", "2"]))])
