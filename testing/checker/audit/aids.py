"""A live sale with steps, calls, messages and a running order, judged by docs/rules.md.

As in `slips`, one client does everything in turn, so the record alone says what the sale was asked.
"""

import asyncio
import json
from collections.abc import Iterator
from dataclasses import dataclass, field

from .record import Json
from .slips import BIDDERS, OPENING, STEP, Clerk
from .staff import COMMON_TERMS, Plan

FILE = "aids.json"
STEPS_A_LOT = 16
TERMS = COMMON_TERMS | {"kind": "live", "increments": [{"from": 0, "step": STEP}]}


class _Auctioneer(Clerk):
    async def offer(self, lot: str) -> list[Json]:
        spec = {"title": f"Lot {lot}", "opening": OPENING}
        state = await self.staff.call("PUT", f"{self.sale}/lots/{lot}", spec)
        await self.staff.call("PUT", f"{self.sale}/running-order", {"lots": [lot, "0"]})
        steps = [await self.look(await self.rostrum(state, {"action": "open"}))]
        for _ in range(STEPS_A_LOT):
            steps.append(await self.look(await self.act(steps[-1]["after"])))
            await asyncio.sleep(0.05)
        await self.send(steps[-1]["after"]["lot"], "withdraw", {})
        return steps

    async def rostrum(self, state: Json, body: Json) -> Json:
        return await self.send(state["lot"], "rostrum", body | {"version": state["version"]})

    async def act(self, state: Json) -> Json:
        lot, bidder, roll = state["lot"], self.chance.choice(BIDDERS), self.chance.random()
        if roll < 0.1:
            return await self.send(lot, "reoffer", {"carry_bids": True})
        if roll < 0.3:
            size = self.chance.choice([0, 3, 25])
            return await self.rostrum(state, {"action": "step", "amount": size})
        if roll < 0.55:
            route = self.chance.choice(["calls", "calls/cancel"])
            return await self.send(lot, route, {"bidder": bidder})
        if roll < 0.8:
            source = self.chance.choice(["floor", "telephone"])
            bid = {"action": "bid", "amount": state["ask"], "source": source}
            return await self.rostrum(state, bid)
        return await self.send(lot, "bids", {"amount": state["ask"]}, bidder)

    async def look(self, step: Json) -> Json:
        """Adds what the rostrum's screens would now show, after a new message."""
        said = f"Message {self.chance.randrange(10**6)}"
        await self.staff.call("POST", f"{self.sale}/message", {"text": said})
        sale = await self.staff.call("GET", self.sale)
        order = await self.staff.call("GET", f"{self.sale}/running-order")
        lines = await self.staff.pages(f"{self.sale}/calls?limit=10", "lots")
        calls = [[call["lot"], call["bidder"]] for line in lines for call in line["calls"]]
        shown = [sale.get("room_message"), sale.get("bidders_message")]
        return step | {"said": said, "shown": shown, "order": order["lots"], "calls": calls}


async def use_the_aids(plan: Plan) -> None:
    options, clerk = plan.options, _Auctioneer(plan, "aids")
    await clerk.staff.call("PUT", clerk.sale, TERMS)
    await clerk.staff.call("POST", f"{clerk.sale}/bidders", [{"bidder": b} for b in BIDDERS])
    await clerk.staff.call("PUT", f"{clerk.sale}/lots/0", {"title": "Last", "opening": OPENING})
    await asyncio.sleep(plan.start - options.clock.now())
    lots: list[list[Json]] = []
    while options.clock.now() < plan.start + options.seconds:
        lots.append(await clerk.offer(str(len(lots) + 1)))
    (options.out / FILE).write_text(json.dumps(lots))


@dataclass
class _Lot:
    price: int | None = None
    step: int = 0
    leader: str = ""
    source: str | None = None
    calls: list[str] = field(default_factory=list)

    def take(self, step: Json) -> bool:
        """Follows one request, and returns whether it must be accepted."""
        route, body = step["route"], step["body"]
        if route == "calls/cancel":
            booked = body["bidder"] in self.calls
            self.calls = [each for each in self.calls if each != body["bidder"]]
            return booked
        if route == "calls":
            self.calls = list(dict.fromkeys([*self.calls, body["bidder"]]))
        elif body.get("action") == "step":
            self.step = body["amount"]
        elif "amount" in body:
            if self.leader and self.leader == step["bidder"]:
                return False
            self.price, self.leader = body["amount"], step["bidder"]
            self.source = body.get("source", "internet")
        return True


def aids_follow_the_rules(lots: list[list[Json]]) -> Iterator[str]:
    for steps in lots:
        lot = _Lot()
        for step in steps:
            (first, second), after = step["answers"], step["after"]
            if first != second:
                yield f"a retry got another answer: {step}"
            due = {
                "accepted": lot.take(step),
                "price": lot.price,
                "ask": lot.price + (lot.step or STEP) if lot.price else OPENING,
                "leader_source": lot.source,
                "calls": [[after["lot"], bidder] for bidder in lot.calls],
                "order": [after["lot"], "0"],
                "shown": [step["said"]] * 2,
            }
            seen = after | step | {"accepted": first[0] < 300}
            if any(seen.get(name) != value for name, value in due.items()):
                yield f"it should have left {due}: {step}"
                break
