"""Two lots are due at 12 s and 14 s. Bids stop at 10 s, and a new owner answers the next."""

import unittest

from audit.lost_time import lost_time_is_given_back
from audit.record import Note, rfc3339

from .sample import T, event, faultless


def found(resumed: float, *ends: float, due: float = 12, tokens: int = 1) -> str:
    record = faultless()
    record.histories = {
        str(lot): [
            event("bid_refused", 10, 1, None, ends_at=rfc3339(T + due + 2 * lot)),
            event("bid_refused", resumed, 2, None, ends_at=rfc3339(T + end)),
        ]
        for lot, end in enumerate(ends)
    }
    record.notes = [Note("owner", T, value=1), Note("owner", T + resumed, value=1 + tokens)]
    return "\n".join(lost_time_is_given_back(record))


class LostTime(unittest.TestCase):
    def test_a_long_gap_leaves_the_first_lot_its_grace(self) -> None:
        self.assertEqual("", found(20, 30, 32))
        self.assertIn("the end should be", found(20, 22, 24))

    def test_the_grace_is_at_most_two_minutes(self) -> None:
        self.assertEqual("", found(310, 430, 432))
        self.assertIn("the end should be", found(310, 610, 612))

    def test_several_gaps_give_at_least_the_time_lost(self) -> None:
        self.assertEqual("", found(20, 22, 24, tokens=2))
        self.assertIn("the end should be", found(20, 19, 21, tokens=2))

    def test_lots_keep_their_spacing(self) -> None:
        self.assertIn("different amounts", found(20, 30, 31))

    def test_a_short_gap_leaves_two_seconds(self) -> None:
        self.assertEqual("", found(11, 13, 14))
        self.assertIn("less than 2 s left", found(11, 11.5, 13.5, due=11.5))
        self.assertIn("no gap explains", found(11, 13.5, 14))

    def test_no_time_is_given_without_a_gap(self) -> None:
        self.assertIn("no gap explains", found(10.01, 13, 14, tokens=0))
