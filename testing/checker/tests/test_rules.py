"""The checker's own rules, against the worked examples that the real ones were specified with."""

import unittest

from audit.rules import Lot, charges


class Rules(unittest.TestCase):
    def test_maximums_on_the_ladder(self) -> None:
        for reserve, bids, leader, price, ask in [
            (0, "A200 B150", "A", 160, 170),
            (0, "A200 B300", "B", 220, 240),
            (0, "A200 B200", "A", 200, 220),
            (0, "A200 A500 B300", "A", 320, 350),
            (0, "A200 B105", "A", 100, 110),
            (500, "A400 A600", "A", 500, 550),
            (500, "A400 B450", "B", 420, 450),
            (510, "A800", "A", 510, 550),
        ]:
            with self.subTest(bids):
                lot = Lot({"increments": "saleroom"}, 100_00, reserve * 100, "open", None)
                for bid in bids.split():
                    lot.bid(bid[0], int(bid[1:]) * 100, "max", 0)
                self.assertEqual((leader, price * 100, ask * 100), (lot.leader, lot.price, lot.ask))

    def test_premium_tiers_are_marginal(self) -> None:
        tiers = [{"from": 0, "bps": 2500}, {"from": 450_000, "bps": 2000}]
        self.assertEqual(647_000, charges({"premium": tiers, "tax_bps": 2000}, 500_000)["total"])
