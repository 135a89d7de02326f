"""Runs every check on every sale of a record, and prints the verdict."""

import json
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from . import (
    broadcasters,
    catalogue,
    conditions,
    either_or,
    ends,
    fencing,
    promises,
    replay,
    restore,
    sickness,
)
from .aids import FILE as AIDS
from .aids import aids_follow_the_rules
from .figures import Phase, measure
from .groups import groups_extend_together
from .in_time import (
    Frozen,
    bids_in_time_are_heard,
    late_bids_lose,
    no_bidder_is_kept_out,
    pauses_in_time_count,
    refusals_leave_time,
    stamps_are_not_ahead,
)
from .limits import limits_hold
from .lost_time import lost_time_is_given_back
from .notices import notices_come
from .owners import (
    Takeover,
    failovers_leave_time,
    outages_are_given_back_whole,
    owners_and_ends,
    without_hand_overs,
)
from .record import Delivery, Json, SaleRecord, Window
from .sealed import FILE as SEALED
from .sealed import sealed_books_follow_the_rules
from .slips import FILE as SLIPS
from .slips import corrections_follow_the_rules
from .trace import Trace, traces
from .watch_lists import FILE as WATCHES
from .watch_lists import watch_lists_are_kept

EXAMPLES = 3
# These replay a history or time its silences, and a pause by staff has no event there.
BLIND_TO_PAUSES = (
    "3 lost time is given back",
    "6 histories follow the rules",
    "6 screens match the history",
    "6 notices are true",
    "6 standings are true",
    "6 limits hold",
)


def violations(
    record: SaleRecord,
    without_quorum: list[Window],
    frozen: list[Frozen],
    vouches: Sequence[float] = (),
) -> dict[str, list[str]]:
    checks = {
        "1 answers are kept": promises.answers_are_kept(record),
        "1 retries repeat": promises.retries_repeat(record),
        "1 bids keep their order": promises.bids_keep_their_order(record),
        "2 streams move forward": promises.streams_move_forward(record),
        "2 reads are fresh": promises.reads_are_fresh(record),
        "2 versions jump only in recoveries": replay.versions_jump_only_in_recoveries(
            record, vouches
        ),
        "3 lots close once": promises.lots_close_once(record),
        "2 ends move forward": ends.ends_move_forward(record),
        "3 pauses hold": ends.pauses_hold(record),
        "3 outages sell nothing": promises.outages_sell_nothing(record),
        "3 lost time is given back": lost_time_is_given_back(record),
        "4 closes settle once": promises.closes_settle_once(record),
        "4 books balance": promises.books_balance(record),
        "4 invoices match": promises.invoices_match(record),
        "5 refusals are honest": promises.refusals_are_honest(record, without_quorum),
        "6 histories follow the rules": replay.histories_follow_the_rules(record),
        "6 groups extend together": groups_extend_together(record),
        "6 screens match the history": replay.screens_match_the_history(record),
        "6 notices are true": replay.notices_are_true(record),
        "6 standings are true": broadcasters.standings_are_true(record),
        "6 old prices are marked": broadcasters.old_prices_are_marked(record),
        "6 clocks fit": broadcasters.clocks_fit(record),
        "7 invitations hold": broadcasters.invitations_hold(record),
        "6 notices come": notices_come(record),
        "6 limits hold": limits_hold(record),
        "7 bids in time are heard": bids_in_time_are_heard(record, frozen),
        "7 no bidder is kept out": no_bidder_is_kept_out(record, frozen),
        "7 pauses in time count": pauses_in_time_count(record, frozen),
        "7 refusals leave time": refusals_leave_time(record, frozen),
        "7 hammers wait": sickness.hammers_wait(record, frozen),
        "7 sickness leaves time": sickness.sickness_leaves_time(record, frozen),
        "7 late bids lose": late_bids_lose(record),
        "7 stamps are not ahead": stamps_are_not_ahead(record),
    }
    if record.pauses:
        checks |= {name: iter(()) for name in BLIND_TO_PAUSES}
    return {name: list(found) for name, found in checks.items()}


def violations_of_a_restore(record: SaleRecord, lost: Window) -> dict[str, list[str]]:
    kept, shown = restore.outside(record, lost), restore.shown_outside(record, lost)
    checks = {
        "1 answers are kept": promises.answers_are_kept(kept),
        "1 retries repeat": promises.retries_repeat(kept),
        "1 bids keep their order": promises.bids_keep_their_order(kept),
        "2 streams move forward": promises.streams_move_forward(kept),
        "2 reads are fresh": promises.reads_are_fresh(record),
        "2 versions jump only in recoveries": replay.versions_jump_only_in_recoveries(
            record, [lost[1]]
        ),
        "3 lots close once": promises.lots_close_once(kept),
        "4 closes settle once": promises.closes_settle_once(record),
        "4 books balance": promises.books_balance(record),
        "4 invoices match": promises.invoices_match(record),
        "5 refusals are honest": promises.refusals_are_honest(kept, []),
        "6 histories follow the rules": replay.histories_follow_the_rules(record),
        "6 screens match the history": replay.screens_match_the_history(shown),
        "6 notices are true": replay.notices_are_true(shown),
        "6 limits hold": limits_hold(record),
        "7 bids in time are heard": bids_in_time_are_heard(kept, []),
        "7 late bids lose": late_bids_lose(kept),
        "7 stamps are not ahead": stamps_are_not_ahead(record),
    }
    return {name: list(found) for name, found in checks.items()}


def violations_on_the_wire(deliveries: list[Delivery]) -> dict[str, list[str]]:
    return {
        "4 deliveries repeat": list(fencing.deliveries_repeat(deliveries)),
        "4 tokens fence": list(fencing.tokens_fence(deliveries)),
    }


def violations_by_the_logs(sales: list[Json], changes: list[Takeover]) -> dict[str, list[str]]:
    return {
        "3 failovers leave time": list(failovers_leave_time(sales, changes)),
        "3 outages are given back whole": list(outages_are_given_back_whole(sales, changes)),
    }


def _windows(marks: list[tuple[float, str]], sign: str) -> list[Window]:
    return [(at, end) for (at, name), (end, _) in zip(marks, marks[1:]) if name[0] == sign]


def _judge_sale(
    marks: list[tuple[float, str]], frozen: list[Frozen], folder: Path
) -> tuple[dict[str, list[str]], list[Phase], int, int, Json, list[Trace]]:
    record = SaleRecord.load(folder)
    if not any(attempt.status == 201 for attempt in record.attempts) or not record.sightings:
        raise RuntimeError(f"{folder} holds no receipt or no state, so it proves nothing")
    if lost := _windows(marks, "~"):
        found = violations_of_a_restore(record, lost[0])
    else:
        vouches = [at for at, name in marks if name[0] == "+"]
        found = violations(record, _windows(marks, "!"), frozen, vouches)
    found = {name: [f"{folder.name}: {one}" for one in some] for name, some in found.items()}
    starts = [at for at, _ in marks]
    phases = measure(record, starts, frozen, lost[0][1] if lost else None)
    traced = list(traces(restore.outside(record, lost[0]) if lost else record, frozen))
    sizes = len(record.attempts), len(record.sightings)
    return found, phases, *sizes, owners_and_ends(record), traced


def judge(
    out: Path,
    marks: list[tuple[float, str]],
    frozen: list[Frozen],
    changes: list[Takeover],
    workers: int,
    figures: Path | None,
) -> int:
    """Returns the number of violations.

    A phase whose name starts with `!` has no quorum, one with `~` is lost to a restore, and one
    with `+` begins with a vouch.
    """
    marks = sorted([(0.0, "start"), *marks])
    folders = sorted(path for path in out.iterdir() if path.is_dir())
    if not folders:
        raise RuntimeError(f"{out} holds no record")
    with ProcessPoolExecutor(workers) as pool:
        sales = pool.map(partial(_judge_sale, marks, frozen), folders)
        found, phases, attempts, sightings, timings, traced = zip(*sales)
    wholes = []
    for index, (at, name) in enumerate(marks):
        whole = Phase()
        for of_sale in phases:
            whole.merge(of_sale[index])
        print(f"{name}, from {at % 1000:.1f}s\n{whole}")
        wholes.append({"at": at, "name": name, "counts": whole.counts, "worst_ms": whole.worst_ms})
    print(f"{len(folders)} sales, {sum(attempts)} requests, {sum(sightings)} states")
    verdict = {name: [one for of_sale in found for one in of_sale[name]] for name in found[0]}
    verdict = {name: without_hand_overs(some, changes) for name, some in verdict.items()}
    if changes:
        verdict |= violations_by_the_logs(list(timings), changes)
    if deliveries := Delivery.load(out):
        print(fencing.summary(deliveries))
        verdict |= violations_on_the_wire(deliveries)
    if (out / AIDS).exists():
        lots = json.loads((out / AIDS).read_text())
        verdict["6 the rostrum's aids follow the rules"] = list(aids_follow_the_rules(lots))
    if (out / SLIPS).exists():
        lots = json.loads((out / SLIPS).read_text())
        verdict["6 corrections follow the rules"] = list(corrections_follow_the_rules(lots))
    if (out / SEALED).exists():
        lots = json.loads((out / SEALED).read_text())
        verdict["6 sealed books follow the rules"] = list(sealed_books_follow_the_rules(lots))
    if (out / either_or.FILE).exists():
        rounds = json.loads((out / either_or.FILE).read_text())
        verdict["6 either/or buys one"] = list(either_or.either_or_buys_one(rounds))
        verdict["4 platforms buy and name once"] = list(
            either_or.platforms_buy_and_name_once(rounds)
        )
    if (out / WATCHES).exists():
        steps = json.loads((out / WATCHES).read_text())
        verdict["6 watch lists are kept"] = list(watch_lists_are_kept(steps))
    if (out / conditions.FILE).exists():
        record = json.loads((out / conditions.FILE).read_text())
        verdict["6 conditions bind"] = list(conditions.conditions_bind(record))
    if (out / catalogue.FILE).exists():
        steps = json.loads((out / catalogue.FILE).read_text())
        verdict["6 amendments are kept"] = list(catalogue.amendments_are_kept(steps))
    for name, sentences in sorted(verdict.items()):
        print(f"{len(sentences):6} violations of: {name}")
        for sentence in sentences[:EXAMPLES]:
            print(f"         {sentence}")
    if figures:
        summary = {"phases": wholes, "requests": sum(attempts), "violations": verdict}
        figures.write_text(json.dumps(summary | {"sales": timings, "traces": sum(traced, [])}))
    return sum(map(len, verdict.values()))
