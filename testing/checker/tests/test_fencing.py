"""Each test plants one violation among the deliveries, or something that only looks like one."""

import json
import unittest

from audit.judge import violations_on_the_wire
from audit.record import NO_ANSWER, REFUSED, Delivery


def delivery(lot: str, token: int, status: int = 200, answer: str = "") -> Delivery:
    body = json.dumps({"id": f"st_{lot}", "sale": "s", "lot": lot})
    return Delivery(0, f"owner-{token}", 1, token, f"st_{lot}", f"st_{lot}", body, status, answer)


def found(*deliveries: Delivery) -> str:
    return "\n".join(sum(violations_on_the_wire(list(deliveries)).values(), []))


class Fencing(unittest.TestCase):
    def test_a_low_token_may_repeat_but_not_book(self) -> None:
        self.assertEqual("", found(delivery("a", 2), delivery("a", 1), delivery("b", 1, 412)))
        self.assertIn("booked after token 2", found(delivery("a", 2), delivery("b", 1)))

    def test_only_a_delivery_that_arrived_can_have_been_booked(self) -> None:
        late = delivery("a", 2), delivery("b", 1)
        self.assertEqual("", found(delivery("b", 1, NO_ANSWER, "silence"), *late))
        self.assertIn("booked after", found(delivery("b", 1, NO_ANSWER, REFUSED), *late))

    def test_fenced_out_without_cause(self) -> None:
        self.assertIn("without cause", found(delivery("a", 2), delivery("b", 2, 412)))
        self.assertIn("without cause", found(delivery("a", 2), delivery("a", 1, 412)))

    def test_other_bytes_from_another_owner(self) -> None:
        second = delivery("a", 2)
        self.assertIn(
            "other bytes", found(delivery("a", 1), second._replace(body=second.body + " "))
        )

    def test_only_an_adjustment_may_follow_a_lots_settlement(self) -> None:
        def second(**more: object) -> Delivery:
            body = json.dumps({"id": "st_b", "sale": "s", "lot": "a", **more})
            return delivery("b", 1)._replace(body=body)

        self.assertEqual("", found(delivery("a", 1), second(adjusts="st_a")))
        self.assertIn("other bytes", found(delivery("a", 1), second(adjusts=None)))
        self.assertIn("does not name", found(delivery("a", 1), second(adjusts="st_c")))
        self.assertIn("does not name", found(second(adjusts="st_a")))
        self.assertIn("other bytes", found(second(adjusts="st_a"), second(adjusts="st_a", tax=1)))

    def test_two_owners_with_one_token(self) -> None:
        self.assertIn("also used", found(delivery("a", 1), delivery("b", 1)._replace(source="x")))

    def test_header_with_another_id(self) -> None:
        self.assertIn("different ids", found(delivery("a", 1)._replace(key="st_b")))

    def test_conflict_at_the_receiver(self) -> None:
        self.assertIn("rejected", found(delivery("a", 1, 422)))
