"""Each test plants one violation in a faultless record, and names the check that must find it."""

import unittest

from audit.clerk import CLERK
from audit.figures import COPYING, STAFF_HELD, measure
from audit.groups import groups_extend_together
from audit.judge import violations, violations_of_a_restore
from audit.limits import limits_hold
from audit.record import ABSENTEE, EPOCH, Note, rfc3339

from .sample import T, attempt, bid, event, faultless, sighting

NO_QUORUM = '{"code": "no_quorum"}'


class Planted(unittest.TestCase):
    def setUp(self) -> None:
        self.record = faultless()
        self.history = self.record.histories["1"]
        self.attempts = self.record.attempts
        self.without_quorum: list[tuple[float, float]] = []

    def assert_found(self, check: str, words: str) -> None:
        self.assertIn(words, "\n".join(violations(self.record, self.without_quorum, [])[check]))

    def test_nothing_is_found_in_a_faultless_record(self) -> None:
        self.assertEqual([], sum(violations(self.record, [], []).values(), []))

    def test_pieces_that_are_charged_and_limited_as_one(self) -> None:
        self.record.lots["1"]["quantity"] = 2
        self.assert_found("4 closes settle once", "'hammer': 320")
        self.assert_found("4 invoices match", "'hammer': 320")
        self.assert_found("6 limits hold", "holds 400")

    def test_linked_lot_that_is_left_behind(self) -> None:
        self.record.terms["soft_close_ms"] = 1000
        self.history[2]["ends_at"] = rfc3339(T + 1.2)
        self.record.lots["1"]["closing_group"] = "pair"
        self.record.lots["2"] = self.record.lots["1"]
        self.record.histories["2"] = [self.history[0], event("closed", 1.01, 2, None)]
        self.assertIn("left lot 2 behind", next(groups_extend_together(self.record)))

        extended = event("extended", 0.2, 2, None, with_lot="1", ends_at=rfc3339(T + 1.2))
        self.record.histories["2"].insert(1, extended)
        self.assertEqual([], list(groups_extend_together(self.record)))
        extended["ends_at"] = rfc3339(T + 1.3)
        self.assertIn("no cause", next(groups_extend_together(self.record)))

    def test_lost_receipt(self) -> None:
        del self.history[2]
        self.assert_found("1 answers are kept", "missing from the history")

    def test_receipt_that_differs_from_the_history(self) -> None:
        self.attempts[1] = attempt(self.history[2] | {"price": 150}, 0.2)
        self.assert_found("1 answers are kept", "differs")

    def test_key_decided_twice(self) -> None:
        self.history.append(self.history[-1])
        self.assert_found("1 answers are kept", "decided 2 times")

    def test_bid_that_nobody_sent(self) -> None:
        del self.attempts[0]
        self.assert_found("1 answers are kept", "nobody sent")

    def test_retry_with_another_answer(self) -> None:
        self.attempts.append(attempt(self.history[1] | {"version": 3}, 2, stream="s"))
        self.assert_found("1 retries repeat", "answered differently")

    def test_retry_with_other_bytes(self) -> None:
        self.attempts.append(self.attempts[0]._replace(body=self.attempts[0].body + " "))
        self.assert_found("1 retries repeat", "other bytes")

    def test_reused_key_that_is_not_refused(self) -> None:
        self.attempts.append(self.attempts[0]._replace(amount=999))
        self.assert_found("1 retries repeat", "422")

    def test_bid_logged_ahead_of_one_already_answered(self) -> None:
        self.attempts[1] = attempt(self.history[2], 0.05)
        self.assert_found("1 bids keep their order", "answered before")

    def test_false_notices(self) -> None:
        self.record.notes += [Note("outbid", T, "1", "A", 3), Note("leading", T, "1", "B", 3)]
        self.assertEqual(2, len(violations(self.record, [], [])["6 notices are true"]))

    def test_buyer_who_is_charged_twice(self) -> None:
        self.record.balances *= 2
        self.assert_found("4 books balance", "208 was charged")

    def test_conflict_at_the_receiver(self) -> None:
        self.record.conflicts.append({"id": "x"})
        self.assert_found("4 books balance", "second body")

    def test_stream_that_goes_back(self) -> None:
        self.record.sightings.append(sighting(0.3, 2))
        self.assert_found("2 streams move forward", "version 2 after 3")

    def test_state_older_than_a_receipt_on_its_stream(self) -> None:
        self.attempts[1] = attempt(self.history[2], 0.2, stream="t")
        self.record.sightings.append(sighting(0.3, 2, "t"))
        self.assert_found("2 streams move forward", "version 2 after 3")

    def test_state_older_than_since(self) -> None:
        self.record.sightings.append(sighting(0.3, 2, "t")._replace(since=3))
        self.assert_found("2 streams move forward", "version 2 after 3")

    def test_stream_that_misses_the_close(self) -> None:
        self.record.notes.append(Note("still_waiting", T + 9, "1", "t"))
        self.assert_found("2 streams move forward", "never showed the close")

    def test_stale_read(self) -> None:
        self.record.sightings.append(sighting(0.31, 2, "", asked=T + 0.3))
        self.assert_found("2 reads are fresh", "after version 3")

    def test_two_closes(self) -> None:
        self.history.append(self.history[3])
        self.assert_found("3 lots close once", "2 closes")

    def test_no_close(self) -> None:
        del self.history[3]
        self.assert_found("3 lots close once", "0 closes")

    def test_bid_accepted_after_the_close(self) -> None:
        self.history[4] = bid(1.2, 5, 210, "B2", 300, standing="leading")
        self.assert_found("3 lots close once", "changed after its close")

    def test_close_stamped_before_the_end(self) -> None:
        self.history[3]["at"] = rfc3339(T + 0.999)
        self.assert_found("3 lots close once", "before its end")

    def test_close_by_a_fast_clock(self) -> None:
        self.record.sightings.append(sighting(0.5, 4, "t"))
        self.assert_found("3 lots close once", "500 ms early")

    def test_outage_that_sells_a_lot(self) -> None:
        self.history[3]["at"] = self.history[4]["at"] = rfc3339(T + 9)
        self.assert_found("3 outages sell nothing", "800 ms into a gap")

    def test_outage_in_which_only_the_close_is_logged(self) -> None:
        self.history[4]["at"] = rfc3339(T + 9)
        self.assert_found("3 outages sell nothing", "800 ms into a gap")

    def test_booked_twice(self) -> None:
        self.record.bookings *= 2
        self.assert_found("4 closes settle once", "booked 2 times")

    def test_never_booked(self) -> None:
        self.record.bookings.clear()
        self.assert_found("4 closes settle once", "its bookings are []")

    def test_wrong_total(self) -> None:
        self.record.settlements["1"]["total"] += 1
        self.assert_found("4 closes settle once", "its settlement is")

    def test_no_quorum_for_a_bid_that_was_recorded(self) -> None:
        self.attempts[0] = self.attempts[0]._replace(status=503, body=NO_QUORUM)
        self.assert_found("5 refusals are honest", "said not to be recorded")
        self.assert_found("5 refusals are honest", "no retry ever resolved")

    def test_decision_without_a_quorum(self) -> None:
        self.without_quorum.append((T + 0.15, T + 0.5))
        self.assert_found("5 refusals are honest", "without a quorum")

    def test_wrong_price(self) -> None:
        self.history[2]["price"] = 150
        self.assert_found("6 histories follow the rules", "should leave")

    def test_end_that_moves_earlier(self) -> None:
        self.history[2]["ends_at"] = rfc3339(T + 0.9)
        self.assert_found("6 histories follow the rules", "should leave")

    def test_bid_accepted_at_the_end(self) -> None:
        self.history[2]["at"] = rfc3339(T + 1)
        self.assert_found("6 histories follow the rules", "should be closed")

    def test_first_version_outside_the_epoch(self) -> None:
        for logged in self.history:
            logged["version"] += 2**32
        self.assert_found("6 histories follow the rules", "should leave")
        self.record.notes.append(Note("owner", T, value=2**32 + 3))
        self.assertEqual([], violations(self.record, [], [])["6 histories follow the rules"])

    def test_wrong_winner(self) -> None:
        self.history[3]["bidder"] = "B"
        self.assert_found("6 histories follow the rules", "should go to A")

    def test_state_that_never_was(self) -> None:
        self.record.sightings[1] = sighting(0.25, 3)._replace(price=150)
        self.assert_found("6 screens match the history", "never had")

    def test_one_version_with_two_clocks(self) -> None:
        self.record.sightings.append(sighting(0.3, 3)._replace(ends_at=rfc3339(T + 3)))
        self.assert_found("6 screens match the history", "two states")

    def test_loser_told_that_they_won(self) -> None:
        self.record.notes.append(Note("won", T + 2, "1", "B"))
        self.assert_found("6 screens match the history", "B was wrongly told")

    def test_limit_passed(self) -> None:
        self.record.terms["default_limit"] = 199
        self.assert_found("6 limits hold", "over the limit")

    def test_a_delayed_bid_may_use_what_was_freed_after_its_stamp(self) -> None:
        def over_the_limit(stamp: float, freed: float) -> bool:
            later = {"ends_at": rfc3339(T + 9)}
            self.history[1:] = [
                bid(stamp, 2, 100, "A1", 200, standing="leading"),
                event("closed", 1.05, 3, 100, status="sold", bidder="A"),
            ]
            self.record.lots["2"] = {"opening": 100} | later
            self.record.histories["2"] = [
                event("lot_created", 0, 1, None) | later,
                bid(0.1, 2, 100, "A2", 150, standing="leading") | later,
                bid(freed, 3, 160, "B3", 200, standing="leading") | later,
            ]
            return bool(list(limits_hold(self.record)))

        self.assertFalse(over_the_limit(0.999, freed=1.01))
        self.assertTrue(over_the_limit(0.998, freed=1.01))
        self.assertTrue(over_the_limit(0.999, freed=1.06))

    def test_a_delayed_maximum_counts_though_it_is_beaten_at_once(self) -> None:
        def over_the_limit(elsewhere: int, freed: float) -> bool:
            later = {"ends_at": rfc3339(T + 9)}
            self.history[1:] = [
                bid(0.999, 2, 100, "A1", 100, standing="leading"),
                bid(0.999, 3, 110, "B1", 200, standing="leading"),
                event("closed", 1.05, 4, 110, status="sold", bidder="B"),
            ]
            self.record.lots["2"] = {"opening": 100} | later
            self.record.histories["2"] = [
                event("lot_created", 0, 1, None) | later,
                bid(0.1, 2, 100, "A2", elsewhere, standing="leading") | later,
                bid(freed, 3, elsewhere + 10, "C1", 200, standing="leading") | later,
            ]
            return bool(list(limits_hold(self.record)))

        self.assertTrue(over_the_limit(101, freed=1.06))
        self.assertFalse(over_the_limit(100, freed=1.06))
        self.assertFalse(over_the_limit(101, freed=1.04))

    def test_limit_refusal_without_cause(self) -> None:
        self.history.insert(3, bid(0.3, 3, 160, "C1", 200, code="over_limit"))
        self.assert_found("6 limits hold", "within the limit")

    def test_invoices_that_miss_repeat_or_missum_a_lot(self) -> None:
        (invoice,) = self.record.invoices
        other = invoice | {
            "buyer": {"bidder": "B"},
            "lines": [invoice["lines"][0] | {"buyer": "B"}],
        }
        for invoices in [invoice, other], [other], self.record.invoices[:0]:
            self.record.invoices = invoices
            self.assert_found("4 invoices match", "is invoiced as")
        self.record.invoices = [invoice | {"totals": invoice["totals"] | {"tax": 9}}]
        self.assert_found("4 invoices match", "tax does not add up")

    def test_a_stream_that_stays_must_be_told_that_it_won(self) -> None:
        self.attempts[0] = attempt(self.history[1], 0.1, stream="s")
        self.assertEqual([], violations(self.record, [], [])["6 notices come"])
        self.attempts.append(attempt(self.history[1], 7, stream="s"))
        self.assert_found("6 notices come", "never told that A won")
        self.record.notes.append(Note("won", T + 1.05, "1", "A", 4, "s"))
        self.assertEqual([], violations(self.record, [], [])["6 notices come"])

    def test_a_stream_that_stays_must_be_told_that_it_lost_the_lead(self) -> None:
        self.attempts += [attempt(self.history[1], sent, stream="s") for sent in (0.1, 7)]
        self.history[3]["bidder"] = "B"
        self.assert_found("6 notices come", "last told that A led")
        self.record.notes.append(Note("outbid", T + 0.25, "1", "A", 3, "s"))
        self.assertEqual([], violations(self.record, [], [])["6 notices come"])

    def test_a_notice_has_a_second_from_the_first_leading_receipt_to_arrive(self) -> None:
        slow = attempt(self.history[1], 0.1, stream="s")._replace(done=T + 7)
        self.attempts[0] = slow
        self.assertEqual([], violations(self.record, [], [])["6 notices come"])
        self.attempts.append(attempt(self.history[1], 3, stream="s"))
        self.assert_found("6 notices come", "never told that A won")

    def test_a_bid_that_was_only_abandoned_is_placed(self) -> None:
        self.attempts[1] = self.attempts[1]._replace(abandon=True)
        self.assert_found("5 refusals are honest", "no copy")

    def test_a_bid_is_refused_as_abandoned_only_if_it_was(self) -> None:
        self.history[4]["code"] = "abandoned"
        self.attempts[2] = attempt(self.history[4], 1.2)
        self.assert_found("5 refusals are honest", "no copy")
        self.attempts[2] = self.attempts[2]._replace(abandon=True)
        self.assertEqual([], sum(violations(self.record, [], []).values(), []))

    def test_a_declined_bidders_maximum_acts(self) -> None:
        self.history[1]["bidder"] = ABSENTEE
        self.assert_found("6 histories follow the rules", "should be leading")

    def test_a_maximum_is_cut_without_cause(self) -> None:
        self.history.insert(2, event("maximum_cut", 0.2, 2, 100, bidder="A", amount=100))
        self.assert_found("6 histories follow the rules", "has no cause")

    def test_a_restored_history_follows_the_rules(self) -> None:
        def faults() -> list[str]:
            return violations_of_a_restore(self.record, (T, T))["6 histories follow the rules"]

        self.history.insert(2, bid(0.15, 3, 100, "C1", 300, code="paused"))
        self.assertIn("should be leading", faults()[0])
        del self.history[3:]
        self.history[2]["version"] += EPOCH
        self.assertEqual([], faults())
        self.history.append(bid(0.2, EPOCH + 4, 170, "B1", 150, standing="outbid"))
        self.assertIn("should leave", faults()[0])

    def test_a_restore_may_lose_only_what_followed_the_backup(self) -> None:
        del self.history[2]
        for logged in self.history[2:]:
            logged["version"] += EPOCH
        self.attempts[2] = attempt(self.history[3], 1.2)
        self.record.sightings[2] = self.record.sightings[2]._replace(version=EPOCH + 4)
        self.record.sightings[0] = self.record.sightings[0]._replace(seen=T + 0.14)
        self.record.states["1"]["version"] += EPOCH
        after = violations_of_a_restore(self.record, (T + 0.15, T + 0.5))
        before = violations_of_a_restore(self.record, (T + 0.3, T + 0.5))
        self.assertEqual([], sum(after.values(), []))
        self.assertIn("missing from the history", before["1 answers are kept"][0])

    def test_a_restore_excuses_only_the_states_that_it_lost(self) -> None:
        self.record.sightings[1] = sighting(0.25, 3)._replace(price=150)
        for lost, count in ((T + 0.2, T + 0.3), 0), ((T + 0.3, T + 0.5), 1):
            found = violations_of_a_restore(self.record, lost)["6 screens match the history"]
            self.assertEqual(count, len(found))

    def test_a_version_jumps_once_for_each_recovery_that_has_begun(self) -> None:
        def jumps(*vouches: float) -> int:
            return len(
                violations(self.record, [], [], vouches)["2 versions jump only in recoveries"]
            )

        self.history[4]["version"] += EPOCH
        self.assertEqual([1, 1, 0], [jumps(), jumps(T + 1.3), jumps(T + 1.1)])
        self.record.states["1"]["version"] += 2 * EPOCH
        self.assertEqual([1, 0], [jumps(T + 1.1), jumps(T + 1.1, T + 2)])

    def test_a_screen_alone_shows_a_jump(self) -> None:
        self.record.sightings.append(sighting(2, 4)._replace(version=EPOCH + 4))
        self.assert_found("2 versions jump only in recoveries", "no recovery")

    def test_a_stamp_that_is_ahead_of_its_answer(self) -> None:
        self.attempts[2] = attempt(self.history[4], 0.95)
        self.assertEqual([], violations(self.record, [], [])["7 stamps are not ahead"])
        self.attempts[2] = attempt(self.history[4], 0.9)
        self.assert_found("7 stamps are not ahead", "291 ms after")

    def test_recovering_is_counted_apart_only_for_staff(self) -> None:
        held = self.attempts[0]._replace(status=503, body='{"code": "recovering"}')
        self.attempts += [held, held._replace(sender=CLERK), held._replace(sender=CLERK)]
        counts = measure(self.record, [0], [])[0].counts
        self.assertEqual((1, 2), (counts["recovering"], counts[STAFF_HELD]))

    def test_a_restore_excuses_recovering_only_until_the_sale_decides_a_bid(self) -> None:
        first = min(each.done for each in self.attempts)
        held = self.attempts[0]._replace(status=503, body='{"code": "recovering"}')
        self.attempts += [
            held._replace(sent=at, done=at) for at in (T - 9, T - 7, T - 5, first + 1)
        ]

        def excused(*starts: float) -> int:
            return sum(
                phase.counts[COPYING] for phase in measure(self.record, [0, *starts], [], T - 8)
            )

        self.assertEqual((2, 1), (excused(T - 8), excused(T - 8, T - 6)))

    def test_a_restore_may_not_book_twice(self) -> None:
        self.record.bookings *= 2
        found = violations_of_a_restore(self.record, (T, T + 9))
        self.assertIn("booked 2 times", found["4 closes settle once"][-1])

    def test_a_bid_sent_in_time_and_refused_as_late_was_shut_out(self) -> None:
        self.attempts[2] = self.attempts[2]._replace(sent=T + 0.7)
        self.assertEqual(300, measure(self.record, [0], [])[0].worst_ms["shut out"])

    def test_a_gap_counts_only_while_a_bid_waits(self) -> None:
        self.attempts[2] = self.attempts[2]._replace(done=T + 1.7)
        self.assertEqual(500, measure(self.record, [0], [])[0].worst_ms["gap"])
