"""Two lots are due at 12 s and 14 s. Bids stop at 10 s, and a new owner answers the next."""

import unittest

from audit.lost_time import lost_time_is_given_back
from audit.owners import (
    Takeover,
    failovers_leave_time,
    outages_are_given_back_whole,
    owners_and_ends,
    without_hand_overs,
)
from audit.record import NO_ANSWER, Note, SaleRecord, rfc3339

from .sample import T, event, faultless


def outage(resumed: float, *ends: float, due: float = 12, tokens: int = 1) -> SaleRecord:
    record = faultless()
    record.histories = {
        str(lot): [
            event("bid_refused", 10, 1, None, ends_at=rfc3339(T + due + 2 * lot)),
            event("bid_refused", resumed, 2, None, ends_at=rfc3339(T + end)),
        ]
        for lot, end in enumerate(ends)
    }
    record.notes = [
        Note("owner", T, "7", value=1),
        Note("owner", T + resumed, "7", value=1 + tokens),
    ]
    return record


def found(
    resumed: float,
    *ends: float,
    due: float = 12,
    tokens: int = 1,
    failed: tuple[float, float, int] | None = None
) -> str:
    record = outage(resumed, *ends, due=due, tokens=tokens)
    if failed:
        sent, done, status = failed
        record.attempts.append(
            record.attempts[0]._replace(sent=T + sent, done=T + done, status=status)
        )
    return "\n".join(lost_time_is_given_back(record))


def found_behind_a_quiet_lot(due: float, moved: float) -> str:
    """The first lot had its last bid at 9 s, so only the second shows where the silence began."""
    record = outage(20, due + moved, due + 2 + moved, due=due)
    quiet, busy = record.histories.values()
    quiet[0]["at"] = rfc3339(T + 9)
    busy[:0] = [{**busy[0], "at": rfc3339(T + at)} for at in (9.25, 9.5, 9.75)]
    return "\n".join(lost_time_is_given_back(record))


def cut_short(end: float, owned: list[float], *failed: tuple[float, int, int]) -> bool:
    """Bids are answered again at 20 s. Each that failed has its time, gateway and status."""
    record = outage(20, end)
    record.lots = {"0": {}}
    record.attempts += [
        record.attempts[0]._replace(sent=T + sent, gateway=gateway, status=status)
        for sent, gateway, status in failed
    ]
    changes = [Takeover(T + at, 7, "ledger-2", False) for at in owned]
    return bool(list(outages_are_given_back_whole([owners_and_ends(record)], changes)))


class LostTime(unittest.TestCase):
    def test_a_long_gap_leaves_the_first_lot_its_grace(self) -> None:
        self.assertEqual("", found(20, 30, 32))
        self.assertIn("the end should be", found(20, 22, 24))

    def test_a_long_gap_gives_no_more_than_its_grace(self) -> None:
        self.assertIn("the end should be", found(20, 30.6, 32.6, failed=(15, 25, 503)))
        self.assertIn("the end should be", found(20, 30.6, 32.6, failed=(9.4, 11, 503)))

    def test_the_grace_is_the_first_lots_though_nobody_was_bidding_on_it(self) -> None:
        self.assertEqual("", found_behind_a_quiet_lot(10.5, 19.5))
        self.assertIn("the end should be", found_behind_a_quiet_lot(10.5, 20.1))
        self.assertIn("the end should be", found_behind_a_quiet_lot(10.5, 15.9))
        self.assertIn("the end should be", found_behind_a_quiet_lot(9, 21), "its time was up")

    def test_a_long_gap_reaches_back_to_a_bid_that_was_already_waiting(self) -> None:
        self.assertEqual("", found(20, 31.9, 33.9, failed=(8, 11, 503)))
        self.assertIn("the end should be", found(20, 32, 34, failed=(8, 11, 503)))
        self.assertIn("the end should be", found(20, 28, 30, failed=(8, 11, 503)))

    def test_a_bid_that_lay_in_a_frozen_gateway_excuses_only_the_longest_wait(self) -> None:
        self.assertEqual("", found(20, 33, 35, failed=(2, 11, 503)))
        self.assertIn("the end should be", found(20, 33.1, 35.1, failed=(2, 11, 503)))

    def test_a_long_gap_lasts_until_the_new_owner_took_over(self) -> None:
        waiting = (10.01, 0, 503)
        self.assertFalse(cut_short(29.7, [20], waiting))
        self.assertTrue(cut_short(29.6, [20], waiting))
        self.assertFalse(cut_short(29.6, [19.9], waiting))
        self.assertFalse(cut_short(22, [15, 20], waiting), "two gaps have shorter graces")

    def test_a_long_gap_lasts_while_every_gateway_is_away(self) -> None:
        away = [(10.01, 0, NO_ANSWER), (19, 0, NO_ANSWER), (19.9, 1, NO_ANSWER)]
        self.assertFalse(cut_short(27.7, [], *away))
        self.assertTrue(cut_short(27.6, [], *away))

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

    def test_a_short_gap_moves_later_lots_no_further_than_the_first(self) -> None:
        self.assertEqual("", found(11, 13, 15))
        self.assertIn("no gap explains", found(11, 13, 15.1))

    def test_no_time_is_given_without_a_gap(self) -> None:
        self.assertIn("no gap explains", found(10.01, 13, 14, tokens=0))

    def test_a_stall_needs_no_new_owner(self) -> None:
        self.assertEqual("", found(10.29, 12.29, 12.29, due=10.2, tokens=0))

    def test_shedding_is_a_gap_though_the_history_has_no_silence(self) -> None:
        self.assertEqual("", found(10.01, 16, 18, tokens=0, failed=(7, 10, 503)))
        self.assertIn("no gap explains", found(10.01, 60, 62, tokens=0, failed=(7, 10, 503)))
        self.assertIn("no gap explains", found(10.01, 16, 18, tokens=0, failed=(3, 6, 503)))

    def test_gateways_that_are_away_make_a_second_gap(self) -> None:
        self.assertEqual("", found(20, 22, 24, failed=(15, 15, NO_ANSWER)))
        self.assertIn("the end should be", found(20, 19, 21, failed=(15, 15, NO_ANSWER)))

    def test_no_lot_ends_within_two_seconds_of_a_failover(self) -> None:
        def ended_after(at: float, planned: bool = False, seen: float = 0.2) -> bool:
            record = faultless()
            record.notes = [Note("owner", T + at + seen, "7", "ledger-2", 2)]
            changes = [Takeover(T + at, 7, "ledger-2", planned)]
            return bool(list(failovers_leave_time([owners_and_ends(record)], changes)))

        self.assertEqual([False, True, True, False], list(map(ended_after, (-0.95, -0.85, 1, 1.1))))
        self.assertFalse(ended_after(0, planned=True))
        self.assertFalse(ended_after(0, seen=5), "the log's clock was wrong")

    def test_only_a_failover_in_a_pause_owes_no_time(self) -> None:
        def alarms(paused: float, resumed: float) -> bool:
            record = faultless()
            record.notes = [
                Note("owner", T + 0.2, "7", "ledger-2", 2),
                Note("pause", T + paused, "", value=T + resumed),
            ]
            changes = [Takeover(T, 7, "ledger-2", False)]
            return bool(list(failovers_leave_time([owners_and_ends(record)], changes)))

        self.assertFalse(alarms(-1, 0.5))
        self.assertTrue(alarms(-9, -4))
        self.assertTrue(alarms(4, 9))

    def test_a_planned_hand_over_owes_no_time(self) -> None:
        alarm = [found(11, 11.5, 13.5, due=11.5)]
        planned = Takeover(T + 10.1, 7, "ledger-2", True)
        self.assertEqual([], without_hand_overs(alarm, [planned]))
        self.assertEqual(alarm, without_hand_overs(alarm, []))
        for changes in (
            [planned._replace(shard=8)],
            [planned._replace(at=T + 5)],
            [planned, planned._replace(at=T + 10.9, planned=False)],
        ):
            self.assertEqual(alarm, without_hand_overs(alarm, changes))
