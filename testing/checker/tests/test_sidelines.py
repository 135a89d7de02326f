"""Each test plants a violation in a faultless record."""

import json
import unittest

from audit.record import Json
from drill.bid_files import LOTS, ROWS, files_are_placed_once
from drill.errands import bids_behind_errands_count, registrations_are_kept


def placed(refused: int = 0) -> Json:
    """The last rows are refused."""
    rows = ROWS[: len(ROWS) - refused]
    body = json.dumps({"accepted": len(rows), "refused": [{"code": "closed"}] * refused})
    copy = {"gateway": 0, "written": 1, "done": 2, "status": 200, "body": body}
    taken = {lot: [[who, amount] for of, who, amount in rows if of == lot] for lot in LOTS}
    sent = {"copies": [copy], "repeated": dict(copy)}
    return {"sale": "s", "covered": True, "end": 1.5, "taken": taken} | sent


class BidFiles(unittest.TestCase):
    def count(self, record: Json) -> int:
        return len(list(files_are_placed_once([record])))

    def test_only_a_late_file_may_lose_rows(self) -> None:
        self.assertEqual(0, self.count(placed()))
        self.assertEqual(1, self.count(placed(refused=50)))
        self.assertEqual(0, self.count(placed(refused=50) | {"covered": False}))

    def test_rows_are_placed_once_and_in_order(self) -> None:
        lost, twice, turned = placed(), placed(), placed()
        lost["taken"]["1"].pop()
        twice["taken"]["1"][1] = twice["taken"]["1"][0]
        turned["taken"]["1"].reverse()
        self.assertEqual([1, 1, 1], list(map(self.count, (lost, twice, turned))))

    def test_a_retry_gets_the_same_answer(self) -> None:
        self.assertEqual(1, self.count(placed() | {"repeated": {"status": 200, "body": "{}"}}))


class Errands(unittest.TestCase):
    def test_a_timely_bid_counts_and_is_kept(self) -> None:
        snipe = {"covered": True, "leads": True, "answers": [(201, "a"), (201, "a")]}
        changes: list[Json] = [
            {},
            {"leads": False},
            {"answers": [(201, "a"), (201, "b")]},
            {"leads": False, "answers": [(409, "closed")]},
        ]
        found = [len(list(bids_behind_errands_count([snipe | change]))) for change in changes]
        self.assertEqual([0, 1, 1, 1], found)

    def count(self, paddles: Json, *changes: Json) -> int:
        told = {"sale": "s", "method": "PUT", "status": 201, "code": None}
        told |= {"bidder": "crowd-0", "paddle": 7}
        return len(list(registrations_are_kept([[told | it for it in changes]], {"s": paddles})))

    def test_registrations_are_kept(self) -> None:
        self.assertEqual(0, self.count({"crowd-0": 7}, {}))
        self.assertEqual(1, self.count({}, {}))
        self.assertEqual(1, self.count({"crowd-0": 7, "crowd-1": 7}, {}))
        self.assertEqual(1, self.count({"crowd-0": 7}, {"status": 503, "code": "no_quorum"}))
        self.assertEqual(1, self.count({"crowd-0": 7}, {}, {"method": "GET", "status": 404}))
