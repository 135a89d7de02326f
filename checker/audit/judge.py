"""Runs every check on every sale of a record, and prints the verdict."""

from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from . import promises, replay
from .figures import Phase, measure
from .promises import Window
from .record import SaleRecord

EXAMPLES = 3


def violations(record: SaleRecord, without_quorum: list[Window]) -> dict[str, list[str]]:
    checks = {
        "1 answers are kept": promises.answers_are_kept(record),
        "1 retries repeat": promises.retries_repeat(record),
        "1 bids keep their order": promises.bids_keep_their_order(record),
        "2 streams move forward": promises.streams_move_forward(record),
        "2 reads are fresh": promises.reads_are_fresh(record),
        "3 lots close once": promises.lots_close_once(record),
        "3 outages sell nothing": promises.outages_sell_nothing(record),
        "4 closes settle once": promises.closes_settle_once(record),
        "5 refusals are honest": promises.refusals_are_honest(record, without_quorum),
        "6 histories follow the rules": replay.histories_follow_the_rules(record),
        "6 screens match the history": replay.screens_match_the_history(record),
        "6 limits hold": replay.limits_hold(record),
    }
    return {name: list(found) for name, found in checks.items()}


def _judge_sale(
    starts: list[float], without_quorum: list[Window], folder: Path
) -> tuple[dict[str, list[str]], list[Phase], int, int]:
    record = SaleRecord.load(folder)
    if not any(attempt.status == 201 for attempt in record.attempts) or not record.sightings:
        raise RuntimeError(f"{folder} holds no receipt or no state, so it proves nothing")
    found = {
        name: [f"{folder.name}: {sentence}" for sentence in sentences]
        for name, sentences in violations(record, without_quorum).items()
    }
    return found, measure(record, starts), len(record.attempts), len(record.sightings)


def judge(out: Path, marks: list[tuple[float, str]], workers: int) -> int:
    """Returns the number of violations. A phase whose name starts with `!` has no quorum."""
    marks = sorted([(0.0, "start"), *marks])
    starts = [at for at, _ in marks]
    without_quorum = [(at, end) for (at, name), end in zip(marks, starts[1:]) if name[0] == "!"]
    folders = sorted(path for path in out.iterdir() if path.is_dir())
    if not folders:
        raise RuntimeError(f"{out} holds no record")
    with ProcessPoolExecutor(workers) as pool:
        sales = pool.map(partial(_judge_sale, starts, without_quorum), folders)
        found, phases, attempts, sightings = zip(*sales)
    for index, (at, name) in enumerate(marks):
        whole = Phase()
        for of_sale in phases:
            whole.merge(of_sale[index])
        print(f"{name}, from {at % 1000:.1f}s\n{whole}")
    print(f"{len(folders)} sales, {sum(attempts)} requests, {sum(sightings)} states")
    total = 0
    for name in found[0]:
        sentences = [sentence for of_sale in found for sentence in of_sale[name]]
        total += len(sentences)
        print(f"{len(sentences):6} violations of: {name}")
        for sentence in sentences[:EXAMPLES]:
            print(f"         {sentence}")
    return total
