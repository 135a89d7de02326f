"""Floods of registrations and reads, and last-moment bids on the heels of one of those.

A busy gateway puts such errands aside, and no close waits for them. A bid behind one must still count.
"""

import asyncio
import contextlib
import json
import random
import sys
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from urllib.parse import urlsplit

from audit.net import BROKEN, Connection, read_body, read_head
from audit.record import NO_ANSWER, Json

from .sideline import TERMS, UNDECIDED, Sideline

CROWD, BURST_S, EARLY_S = 3000, 5, 0.15
HEELS = ("together", "later", "in pieces")
LOTS_A_BURST = 12
SILENCE_S = 10


def _request(method: str, path: str, token: str, body: str = "", key: str = "") -> bytes:
    lines = [f"{method} {path} HTTP/1.1", "Host: gavel", f"Authorization: Bearer {token}"]
    lines += [f"Content-Length: {len(body)}"] * bool(body) + [f"Idempotency-Key: {key}"] * bool(key)
    return ("\r\n".join(lines) + "\r\n\r\n" + body).encode()


async def _connect(url: str) -> Connection:
    parts = urlsplit(url)
    return await asyncio.open_connection(parts.hostname, parts.port)


async def _answer(reader: asyncio.StreamReader) -> tuple[int, str]:
    with contextlib.suppress(*BROKEN):
        async with asyncio.timeout(SILENCE_S):
            first, headers = await read_head(reader)
            return int(first[1]), (await read_body(reader, headers)).decode()
    return NO_ANSWER, ""


async def _join(url: str, token: str, sales: list[tuple[str, float]]) -> list[Json]:
    """One of the crowd, who registers for each sale at its moment, and then reads."""
    told, link = [], None
    for sale, at in sales:
        with contextlib.suppress(*BROKEN):
            await asyncio.sleep(at - random.uniform(1, 2.5) - time.time())
            link = link or await _connect(url)
            await asyncio.sleep(at - time.time())
            for method, body in ("PUT", "{}"), ("GET", ""):
                link[1].write(_request(method, f"{sale}/my/registration", token, body))
                status, text = await _answer(link[0])
                found = json.loads(text) if text else {}
                shown = {name: found.get(name) for name in ("bidder", "paddle", "code")}
                told.append({"sale": sale, "method": method, "status": status, **shown})
                if status == NO_ANSWER:
                    link[1].close()
                    link = None
                    break
    return told


def _crowd(url: str, tokens: list[str], sales: list[tuple[str, float]]) -> list[list[Json]]:
    async def gather() -> list[list[Json]]:
        return await asyncio.gather(*(_join(url, token, sales) for token in tokens))

    return asyncio.run(gather())


async def _snipe(line: Sideline, token: str, lot: str, end: float, sale: str) -> Json:
    heel, path, body = random.choice(HEELS), f"{sale}-sniped/lots/{lot}", {"amount": 100}
    errand = _request("PUT", f"{sale}/my/registration", token, "{}")
    errand = random.choice([errand, _request("GET", path, token)])
    data = errand + _request("POST", f"{path}/bids", token, json.dumps(body), lot)
    cut = {"together": 0, "later": len(errand), "in pieces": random.randrange(1, len(data))}[heel]
    written, status, text = None, NO_ANSWER, ""
    await asyncio.sleep(end - 2 - time.time())
    with contextlib.suppress(*BROKEN):
        reader, writer = await _connect(line.urls[0])
        with contextlib.closing(writer):
            for part, before in (data[:cut], 0.05), (data[cut:], 0.02):
                await asyncio.sleep(end - EARLY_S - before - time.time())
                writer.write(part)
            written = time.time()
            await _answer(reader)
            status, text = await _answer(reader)
    covered = bool(written and written <= end - EARLY_S and line.was_working(0, written, text))
    snipe = {"lot": lot, "heel": heel, "end": end, "written": written, "done": time.time()}
    retry = (await line.copies("POST", f"{path}/bids", body, lot, token, first=1))[-1]
    answers = [(status, text)] * (status not in UNDECIDED) + [(retry["status"], retry["body"])]
    return snipe | {"covered": covered, "first": status, "answers": answers}


def bids_behind_errands_count(snipes: list[Json]) -> Iterator[str]:
    for it in snipes:
        if it["answers"][0] != it["answers"][-1]:
            yield f"a retry got another answer: {it}"
        if it["covered"] and it["answers"][0][0] != 201:
            yield f"a bid that was in time lost: {it}"
        if (it["answers"][0][0] == 201) != it["leads"]:
            yield f"the history disagrees with the answer: {it}"


def registrations_are_kept(told: list[list[Json]], final: dict[str, Json]) -> Iterator[str]:
    """`told` is by bidder, and `final` has each sale's paddles by bidder."""
    for sale, paddles in final.items():
        if len(set(paddles.values())) != len(paddles):
            yield f"{sale} gave a paddle twice"
    for number, answers in enumerate(told):
        bidder, registered = f"crowd-{number}", set()
        for it in answers:
            kept = final[it["sale"]].get(bidder)
            if it["status"] in (200, 201):
                registered.add(it["sale"])
                if (it["bidder"], it["paddle"]) != (bidder, kept):
                    yield f"{bidder} has paddle {kept}, but was told {it}"
            elif it["code"] == "no_quorum" and it["method"] == "PUT" and kept:
                yield f"{bidder} is registered, but was told {it}"
            elif it["status"] not in UNDECIDED and (
                it["status"] != 404 or it["sale"] in registered
            ):
                yield f"{bidder} was told {it}"


async def _paddles(line: Sideline, sale: str) -> Json:
    paddles: Json = {}
    after = ""
    while True:
        page = await line.do("GET", f"{sale}/bidders?limit=1000{after}")
        paddles |= {it["bidder"]: it["paddle"] for it in page["bidders"]}
        if not page["next"]:
            return paddles
        after = f"&after={page['next']}"


async def _play(line: Sideline) -> int:
    tokens: list[str] = []
    while len(tokens) < CROWD:
        tokens += await asyncio.gather(
            *(line.token_of(f"crowd-{len(tokens) + n}") for n in range(50))
        )
    sniper = await line.token_of("sniper")
    count = int((line.until - time.time()) / BURST_S) - 1
    names = [f"/v1/sales/flooded-{number}" for number in range(count)]
    await asyncio.gather(
        *(line.do("PUT", name, TERMS) for name in [*names, *(f"{n}-sniped" for n in names)])
    )
    began = time.time() + BURST_S
    sales = [(name, began + BURST_S * number) for number, name in enumerate(names)]

    async def burst(sale: str, at: float) -> list[Json]:
        """Its lots are added late, and in a sale of their own, so that no earlier gap moves them."""
        await asyncio.sleep(at - 3.5 - time.time())
        ends = {str(n): at + EARLY_S + 0.05 * n for n in range(1, LOTS_A_BURST + 1)}
        try:
            await line.add_lots(f"{sale}-sniped", {**ends})
        except RuntimeError:
            if time.time() < at:
                raise
            return []
        snipes = await asyncio.gather(*(_snipe(line, sniper, *it, sale) for it in ends.items()))
        for it in snipes:
            events = await line.history(f"{sale}-sniped", it["lot"])
            it["leads"] = any(event["type"] == "bid_accepted" for event in events)
        return snipes

    loop = asyncio.get_running_loop()
    with ProcessPoolExecutor(2, get_context("spawn")) as pool:
        halves = tokens[: CROWD // 2], tokens[CROWD // 2 :]
        crowds = [loop.run_in_executor(pool, _crowd, line.urls[0], it, sales) for it in halves]
        bursts = await asyncio.gather(*(burst(*sale) for sale in sales))
        told = [answers for half in await asyncio.gather(*crowds) for answers in half]
    snipes = [snipe for some in bursts for snipe in some]
    final = {name: await _paddles(line, name) for name in names}
    covered = sum(it["covered"] for it in snipes)
    found = [*bids_behind_errands_count(snipes), *registrations_are_kept(told, final)]
    found += [] if covered else ["no bid was in time"]
    statuses = Counter(it["status"] for answers in told for it in answers)
    summary = f"{covered} of {len(snipes)} bids in time; errands by status: {dict(statuses)}"
    return line.conclude(
        "errands", {"snipes": snipes, "told": told, "final": final}, found, summary
    )


if __name__ == "__main__":
    sys.exit(asyncio.run(_play(Sideline.parse(sys.argv[1]))))
