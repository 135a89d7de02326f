"""Files of clients' bids, which are placed in parts, sent just before an end or a hammer.

Each row beats the one before it on its lot, so every row must be taken once, and in order.
"""

import asyncio
import itertools
import json
import random
import sys
import time
from collections.abc import Iterator

from audit.record import Json

from .sideline import PATIENCE_S, STEP, TERMS, Sideline

LOTS = [str(number) for number in range(1, 11)]
CLIENTS = [f"c{number}" for number in range(85)]
ROWS = [(lot, who, 200 + 2 * STEP * n) for n, who in enumerate(CLIENTS) for lot in LOTS]
ROUND_S, SETTING_UP_S, EARLY_S = 1.9, 4, 0.2
ROUNDS_AT_ONCE = 3


def _file(rows: list[tuple[str, str, int]]) -> bytes:
    lines = (f"{lot},{who},{amount // 100}.{amount % 100:02}\n" for lot, who, amount in rows)
    return ("Lot,Bidder,Amount\n" + "".join(lines)).encode()


async def _hammer(line: Sideline, lot: str, state: Json, at: float, gateway: int) -> None:
    await asyncio.sleep(at - time.time())
    body = {"action": "hammer", "version": state["version"]}
    await line.copies("POST", f"{lot}/rostrum", body, "hammer", first=gateway)


async def _round(line: Sideline, number: int, token: str) -> Json:
    """Every third sale is live and sealed, with the last row for the lot that is being hammered."""
    sale, live = f"/v1/sales/files-{number}", number % 3 == 2
    gateway = random.randrange(len(line.urls))
    rows = sorted(ROWS, key=lambda row: row[0] == LOTS[0]) if live else ROWS
    await line.do("PUT", sale, TERMS | ({"kind": "live", "book": "sealed"} if live else {}))
    await line.do("POST", f"{sale}/bidders", [{"bidder": who} for who in CLIENTS])
    end = time.time() + SETTING_UP_S
    await line.add_lots(sale, dict.fromkeys(LOTS, None if live else end))
    first = f"{sale}/lots/{LOTS[0]}"
    state = await line.do("GET", first, token=token, first=gateway)  # That makes it a guest.
    rostrum = []
    if live:
        await line.do("POST", f"{first}/rostrum", {"action": "open", "version": state["version"]})
        await line.do("POST", f"{first}/bids", {"amount": 100, "kind": "exact"}, token)
        state, end = await line.do("GET", first), time.time() + 1
        rostrum = [_hammer(line, first, state, end, random.randrange(len(line.urls)))]
    await asyncio.sleep(end - random.uniform(EARLY_S + 0.03, 0.5) - time.time())
    path, file = f"{sale}/bids/import", _file(rows)
    copies, *_ = await asyncio.gather(line.copies("POST", path, file, "a", first=gateway), *rostrum)
    repeated = (await line.copies("POST", path, file, "a", first=gateway + 1))[-1]
    await line.copies("POST", path, file, "b", first=gateway + 2)
    while not live and (await line.do("GET", first))["status"] == "open":
        if time.time() > line.until + PATIENCE_S:
            raise RuntimeError(f"{first} does not close")
        await asyncio.sleep(0.5)
    taken = {}
    for lot in LOTS:
        if live and lot != LOTS[0]:
            book = await line.do("GET", f"{sale}/lots/{lot}/sealed-bids?limit=1000")
            bids = sorted(book["bids"], key=lambda bid: int(bid["amount"]))
        else:
            bids = [it for it in await line.history(sale, lot) if it["type"] == "bid_accepted"]
        taken[lot] = [[it["bidder"], it["amount"]] for it in bids if it["bidder"] in CLIENTS]
    written = copies[0]["written"]
    covered = bool(written) and written <= end - EARLY_S
    return {
        "sale": sale,
        "covered": covered and line.was_working(gateway, written, copies[0]["body"]),
        "end": end,
        "live": live,
        "copies": copies,
        "repeated": repeated,
        "taken": taken,
    }


def files_are_placed_once(rounds: list[Json]) -> Iterator[str]:
    for it in rounds:
        sale, last = it["sale"], it["copies"][-1]
        if last["status"] != 200:
            yield f"{sale}: the file got {last}"
            continue
        if (it["repeated"]["status"], it["repeated"]["body"]) != (200, last["body"]):
            yield f"{sale}: a retry got {it['repeated']}, after {last}"
        answer = json.loads(last["body"])
        for lot, bids in it["taken"].items():
            rows = [[who, amount] for name, who, amount in ROWS if name == lot]
            if bids != [row for row in rows if row in bids]:
                yield f"{sale}: lot {lot} has a row twice, out of order or changed: {bids}"
        placed = sum(map(len, it["taken"].values()))
        if (answer["accepted"], len(answer["refused"])) != (placed, len(ROWS) - placed):
            yield f"{sale}: {placed} rows were placed, but the answer was {last['body'][:300]}"
        if it["covered"] and answer["refused"]:
            tries = [(c["gateway"], c["written"], c["done"], c["status"]) for c in it["copies"]]
            yield f"{sale}: in time for {it['end']}, {tries}, but {answer['refused'][0]}"


async def _play(line: Sideline) -> int:
    token, tasks = await line.token_of("rival"), []
    for number in itertools.count():
        if time.time() > line.until - 2 * SETTING_UP_S:
            break
        tasks.append(asyncio.create_task(_round(line, number, token)))
        await asyncio.sleep(ROUND_S)
        if len(under_way := [task for task in tasks if not task.done()]) >= ROUNDS_AT_ONCE:
            await asyncio.wait(under_way, return_when=asyncio.FIRST_COMPLETED)
    rounds = await asyncio.gather(*tasks)
    covered = [it for it in rounds if it["covered"]]
    found = [*files_are_placed_once(rounds), *([] if covered else ["no file was in time"])]
    stopped = sum(len(it["copies"]) > 1 for it in rounds)
    summary = f"{len(rounds)} files, {len(covered)} in time, {stopped} cut short and sent again"
    return line.conclude("bid_files", rounds, found, summary)


if __name__ == "__main__":
    sys.exit(asyncio.run(_play(Sideline.parse(sys.argv[1]))))
