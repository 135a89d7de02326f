"""Records a run against a Gavel cluster, or judges a record. Exits with 1 on a violation."""

import argparse
import asyncio
import random
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from multiprocessing import get_context
from pathlib import Path

from .aids import use_the_aids
from .bidders import run_bidders
from .clerk import conduct, follow_owner, leave_and_decline, pause_often
from .either_or import leave_either_or_bids
from .in_time import Frozen
from .judge import judge
from .owners import takeovers_under
from .plant import plant
from .record import Clock, Recorder
from .sealed import keep_a_sealed_book
from .slips import correct_slips
from .staff import Options, collect, prepare
from .stream import LOTS_IN_PLAY
from .tap import Tap


async def record(options: Options, slips: bool) -> None:
    plan = await prepare(options)
    print(f"seed {options.seed}; bids start at {plan.start:.1f}", flush=True)
    recorder = Recorder(options.out, "staff")
    if len(plan.sales[0].lots) > LOTS_IN_PLAY:
        await leave_and_decline(plan, plan.sales[0], recorder)
    loop = asyncio.get_running_loop()
    with ProcessPoolExecutor(options.workers, get_context("spawn")) as pool:
        paused = [sale for index, sale in enumerate(plan.sales) if options.pauses_sale(index)]
        staff = asyncio.gather(
            *(follow_owner(plan, sale, recorder) for sale in plan.sales),
            *(pause_often(plan, sale, recorder) for sale in paused),
        )
        await asyncio.gather(
            *(loop.run_in_executor(pool, run_bidders, plan, i) for i in range(options.workers)),
            *(conduct(plan, sale, recorder) for sale in plan.sales if sale.terms["kind"] == "live"),
            *([correct_slips(plan), keep_a_sealed_book(plan)] if slips else []),
            *([use_the_aids(plan), leave_either_or_bids(plan)] if slips else []),
        )
    staff.cancel()
    with suppress(asyncio.CancelledError):
        await staff
    recorder.close()
    await asyncio.gather(*(collect(options, sale) for sale in plan.sales))


def _arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m audit", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("record", help="bid, watch and write down what happens")
    run.add_argument("--gateways", required=True, metavar="URL,URL")
    run.add_argument("--broadcasters", metavar="URL,URL", help="which then get most bids")
    run.add_argument("--accounts", required=True, metavar="URL")
    run.add_argument("--token-file", required=True, type=Path, help="holds an admin's token")
    run.add_argument("--seconds", type=float, default=60, help="over which lots fall due")
    run.add_argument(
        "--patience", type=float, default=180, help="seconds more, for time given back"
    )
    run.add_argument("--rate", type=float, default=3000, help="new bids a second")
    run.add_argument("--sales", type=int, default=12)
    run.add_argument(
        "--pieces", action="store_true", help="price some lots by the piece, and link some"
    )
    run.add_argument("--slips", action="store_true", help="add sales with strikes and sealed bids")
    run.add_argument("--seed", type=int, default=random.randrange(10**9))
    run.add_argument("--start", type=float, help="Unix time of the first bid")
    run.add_argument("--one-end", action="store_true", help="one lot a sale, due after --seconds")
    run.add_argument("--pings", action="store_true", help="show when each bid was read, by a ping")
    run.add_argument("--pauses", action="store_true", help="often pause the sales after the sixth")
    run.add_argument("--spared", type=int, default=0, help="sales that avoid the last gateway")
    verdict = commands.add_parser("judge", help="check a record against the promises")
    verdict.add_argument("--phases", type=Path, help="lines of a Unix time and a name")
    verdict.add_argument("--figures", type=Path, help="also write the verdict there, as JSON")
    for state in ("frozen", "sick"):
        verdict.add_argument(
            f"--{state}",
            nargs=3,
            type=float,
            action="append",
            default=[],
            metavar=("N", "FROM", "TO"),
            help=f"the Nth of the gateways and then the broadcasters, from 0, was {state} between these Unix times",
        )
    verdict.add_argument("--logs", type=Path, help="holds ledger-*.log, to tell hand-overs by")
    plants = commands.add_parser("plant", help="break each promise in a copy of a sale's record")
    plants.add_argument("sale", type=Path, help="the folder of a sale with hard closes")
    tap = commands.add_parser("tap", help="relay settlements to the receiver, and write them down")
    tap.add_argument("--listen", required=True, metavar="HOST:PORT")
    tap.add_argument("--accounts", required=True, metavar="URL")
    tap.add_argument("--lose-replies-while", type=Path, metavar="FILE", help="this file exists")
    for command in (run, verdict, tap):
        command.add_argument("out", type=Path, help="the record's folder")
    for command in (run, verdict):
        command.add_argument("--workers", type=int, default=4, help="processes")
    return parser.parse_args()


def main() -> int:
    given = _arguments()
    if given.command == "judge":
        lines = given.phases.read_text().splitlines() if given.phases else []
        marks = [(float(at), name) for at, name in (line.split(maxsplit=1) for line in lines)]
        frozen = [Frozen(int(gateway), began, ended) for gateway, began, ended in given.frozen]
        frozen += [
            Frozen(int(gateway), began, ended, False) for gateway, began, ended in given.sick
        ]
        changes = takeovers_under(given.logs) if given.logs else []
        return 1 if judge(given.out, marks, frozen, changes, given.workers, given.figures) else 0
    if given.command == "plant":
        return 1 if plant(given.sale) else 0
    if given.command == "tap":
        host, port = given.listen.rsplit(":", 1)
        asyncio.run(
            Tap(given.out, given.accounts, given.lose_replies_while).listen(host, int(port))
        )
        return 0
    options = Options(
        gateways=given.gateways.split(","),
        accounts=given.accounts,
        token_file=given.token_file,
        out=given.out,
        seconds=given.seconds,
        patience=given.patience,
        rate=given.rate,
        sales=given.sales,
        workers=given.workers,
        seed=given.seed,
        clock=Clock(),
        start=given.start,
        one_end=given.one_end,
        pings=given.pings,
        pauses=given.pauses,
        pieces=given.pieces,
        spared=given.spared,
        broadcasters=given.broadcasters.split(",") if given.broadcasters else [],
    )
    asyncio.run(record(options, given.slips))
    return 0


if __name__ == "__main__":
    raise SystemExit(main())
