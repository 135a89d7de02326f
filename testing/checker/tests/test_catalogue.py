"""The judge of amendments and profiles."""

import unittest

from audit.catalogue import amendments_are_kept
from audit.record import Json

ENTRY = {"attributes": [{"name": "Maker", "value": "Rie"}], "low_estimate": 1, "notice": "Chipped"}
ONE, TWO = ENTRY | {"lot": "1"}, ENTRY | {"lot": "2", "low_estimate": 2}
ADA = {"name": "Ada", "paddle": 5000}


def _faults(lots: list[Json], profile: Json, status: int = 200) -> int:
    steps: list[Json] = [
        {"lot": "1", "body": ENTRY, "after": [ONE]},
        {"lot": "2", "body": ENTRY | {"low_estimate": 2}, "after": lots},
        {"body": {"name": "Ada"}, "after": profile},
    ]
    return len(list(amendments_are_kept([step | {"answers": [[status, ""]]} for step in steps])))


class Catalogue(unittest.TestCase):
    def test_a_right_record_passes(self) -> None:
        self.assertEqual(0, _faults([TWO, ONE], ADA))

    def test_a_stale_or_misordered_page_is_caught(self) -> None:
        for lots in ([ONE], [ONE, TWO], [TWO | {"notice": None}, ONE]):
            self.assertEqual(1, _faults(lots, ADA))

    def test_a_lost_profile_a_rooms_paddle_and_refusals_are_caught(self) -> None:
        for profile in (ADA | {"name": "Eve"}, ADA | {"paddle": 1}):
            self.assertEqual(1, _faults([TWO, ONE], profile))
        self.assertEqual(3, _faults([TWO, ONE], ADA, 409))
