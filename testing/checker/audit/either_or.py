"""A timed sale in which a client's either/or bids meet another platform's, judged by docs/rules.md.

Each round has three lots that end together. As in `slips`, one client does everything in turn.
"""

import asyncio
import itertools
import json
from collections.abc import Iterator

from .record import CLOSED, Json, rfc3339
from .slips import OPENING, STEP, Clerk
from .staff import COMMON_TERMS, Plan

FILE = "either_or.json"
CLIENT, PLATFORM, FEE = "b0", "mart", 5
ROUND_S = 3
STEPS_A_ROUND = 6
TERMS = COMMON_TERMS | {
    "increments": [{"from": 0, "step": STEP}],
    "platforms": [{"code": PLATFORM, "title": "Mart", "first_paddle": 50, "last_paddle": 59}],
    "charges": [
        {"code": "fee", "title": "Fee", "every_lot": True, "platforms": [PLATFORM], "flat": FEE}
    ],
}


class _Desk(Clerk):
    key = ""

    async def round(self, number: int) -> Json | None:
        """Returns nothing if a fault held the lots up until their end had passed."""
        lots = [f"{number}{letter}" for letter in "abc"]
        end = rfc3339(self.plan.options.clock.now() + ROUND_S)
        specs = [{"lot": lot, "title": lot, "opening": OPENING, "ends_at": end} for lot in lots]
        try:
            await self.staff.call("POST", f"{self.sale}/lots", specs, f"lots-{number}")
        except RuntimeError as refusal:
            if "ends_at" not in str(refusal):
                raise
            return None
        client, steps = f"{CLIENT}-{number}", []
        await self.staff.call("PUT", f"{self.sale}/bidders/{client}", {})
        for lot in lots:
            bid = {"bidder": client, "source": "commission", "amount": self.amount()}
            body = bid | {"either_or": "g", "plus_one": self.chance.random() < 0.5}
            steps.append(await self.step(lots, lot, "bids", body))
        for _ in range(STEPS_A_ROUND):
            steps.append(await self.compete(lots))
        while any(it["status"] not in CLOSED for it in await self.entries(lots)):
            await asyncio.sleep(0.2)
        results = [await self.report(entry) for entry in await self.entries(lots)]
        ends = await self.entries(lots)
        return {"client": client, "steps": steps, "results": results, "ends": ends}

    def amount(self) -> int:
        return OPENING + 2 * STEP * self.chance.randrange(4)

    async def compete(self, lots: list[str]) -> Json:
        place = self.chance.randrange(len(lots))
        bids = await self.staff.pages(f"{self.sale}/lots/{lots[place]}/bids?limit=100", "events")
        if not bids or self.chance.random() < 0.7:
            bid = {"amount": self.amount(), "kind": "max", "paddle": self.chance.randrange(50, 52)}
            return await self.step(lots, lots[place], "bids", bid, self.key)
        end = rfc3339(self.plan.options.clock.now() + ROUND_S / 2)
        strike = {"carry_bids": True, "strike": [bids[0]["sequence"]], "ends_at": end}
        return await self.step(lots, lots[place], "reoffer", strike)

    async def step(self, lots: list[str], lot: str, route: str, body: Json, key: str = "") -> Json:
        path = f"{self.sale}/lots/{lot}/{route}"
        answers = await self.twice("POST", path, key or self.plan.options.token, body)
        if route == "reoffer" and answers[0][0] == 200:
            lots[lots.index(lot)] += "-R"
        return {"lot": lot, "body": body, "answers": answers, "after": await self.entries(lots)}

    async def entries(self, lots: list[str]) -> list[Json]:
        return [await self.staff.call("GET", f"{self.sale}/lots/{lot}/entry") for lot in lots]

    async def report(self, entry: Json) -> list[Json]:
        """Sends a row with the wrong price, and then the right one twice."""
        path, price = f"{self.sale}/platforms/{PLATFORM}/results", entry["price"] or OPENING
        rows = [f"{entry['lot']},{paid / 100:.2f},ada" for paid in (price + STEP, price, price)]
        return [
            await self.staff.call("POST", path, f"Lot,Hammer,Buyer\n{r}".encode()) for r in rows
        ]


async def leave_either_or_bids(plan: Plan) -> None:
    options, desk = plan.options, _Desk(plan, "either")
    await desk.staff.call("PUT", desk.sale, TERMS)
    desk.key = (await desk.staff.call("POST", "/v1/tokens", {"platform": PLATFORM}))["token"]
    await asyncio.sleep(plan.start - options.clock.now())
    rounds: list[Json] = []
    for number in itertools.count(1):
        if options.clock.now() >= plan.start + options.seconds:
            break
        if played := await desk.round(number):
            rounds.append(played)
    (options.out / FILE).write_text(json.dumps(rounds))


def either_or_buys_one(rounds: list[Json]) -> Iterator[str]:
    for each in rounds:
        client, most = each["client"], {}
        for step in each["steps"]:
            body = step["body"]
            if "either_or" in body:
                most[step["lot"]] = body["amount"] + STEP * body["plus_one"]
            if step["answers"][0] != step["answers"][1]:
                yield f"a retry got another answer: {step}"
        for entries in [*(step["after"] for step in each["steps"]), each["ends"]]:
            led = [entry for entry in entries if entry.get("leader") == client]
            if len(led) > 1:
                yield f"{client} has more than one lot: {led}"
            if any(entry["price"] > most[entry.get("number", entry["lot"])] for entry in led):
                yield f"{client} bid more than they left: {led}"


def platforms_buy_and_name_once(rounds: list[Json]) -> Iterator[str]:
    for each in rounds:
        for entry, answers in zip(each["ends"], each["results"]):
            settlement = entry["settlement"]
            won = settlement["paddle"] in (50, 51) and settlement["buyer"] != each["client"]
            fee = any(line["code"] == "fee" for line in settlement.get("lines", []))
            if (settlement.get("platform") == PLATFORM, fee) != (won, won):
                yield f"the platform or its fee is wrong: {settlement}"
            named = [(it["buyer"], it["total"]) for it in settlement["adjustments"]]
            due = [(f"platform:{PLATFORM}:buyer:ada", settlement["total"])] * won
            if named != due or [answer["accepted"] for answer in answers] != [0, won, won]:
                yield f"results that were answered {answers} left {settlement}"
