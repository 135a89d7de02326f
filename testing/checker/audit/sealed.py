"""A live sale with a sealed book and charges, judged by docs/rules.md.

As in `slips`, one client does everything in turn, so the record alone says what the sale was asked.
"""

import asyncio
import json
from collections.abc import Iterator

from .record import Json
from .rules import charges
from .slips import BIDDERS, OPENING, STEP, Clerk
from .staff import COMMON_TERMS, Plan

FILE = "sealed.json"
RESERVE = 150
STEPS_A_LOT = 12
NO_LIMIT = 10**12
TERMS = COMMON_TERMS | {
    "kind": "live",
    "book": "sealed",
    "increments": [{"from": 0, "step": STEP}],
    "charges": [
        {"code": "royalty", "title": "Royalty", "tiers": [{"from": 0, "bps": 400}], "cap": 7},
        {"code": "online", "title": "Fee", "every_lot": True, "sources": ["internet"], "flat": 5},
    ],
    "buyer_classes": [{"code": "export", "exempt_from": ["tax"]}],
}
EXPORTER = BIDDERS[0]


class _Bookkeeper(Clerk):
    async def offer(self, lot: str) -> list[Json]:
        spec = {
            "title": f"Lot {lot}",
            "opening": OPENING,
            "reserve": RESERVE,
            "charges": ["royalty"],
        }
        steps: list[Json] = [{"after": await self.staff.call("PUT", self.path(lot), spec)}]
        for _ in range(STEPS_A_LOT):
            steps.append(await self.act(steps[-1]["after"]))
            await asyncio.sleep(0.05)
        barred = self.chance.choice([*BIDDERS, None])
        await self.set_limits(barred)
        steps.append(await self.rostrum(steps[-1], "open") | {"barred": barred})
        await self.set_limits(None)
        for action in ["hammer", "confirm"] if steps[-1]["after"]["reserve_met"] else ["pass"]:
            steps.append(await self.rostrum(steps[-1], action))
        return steps[1:]

    def path(self, lot: str) -> str:
        return f"{self.sale}/lots/{lot}"

    async def set_limits(self, barred: str | None) -> None:
        limits = [{"bidder": b, "limit": 0 if b == barred else NO_LIMIT} for b in BIDDERS]
        await self.staff.call("POST", f"{self.sale}/bidders", limits)

    async def rostrum(self, last: Json, action: str) -> Json:
        body = {"action": action, "version": last["after"]["version"]}
        return await self.send(last["after"]["lot"], "rostrum", body)

    async def act(self, state: Json) -> Json:
        lot, bidder, roll = state["lot"], self.chance.choice(BIDDERS), self.chance.random()
        amount = OPENING + 2 * STEP * self.chance.randrange(-1, 6)
        if roll < 0.1:
            return await self.send(lot, "reoffer", {"carry_bids": True})
        if roll < 0.35:
            book = await self.staff.pages(f"{self.path(lot)}/sealed-bids?limit=2", "bids")
            left = next((bid["amount"] for bid in book if bid["bidder"] == bidder), amount)
            return await self.send(lot, "sealed-bids/cancel", {"bidder": bidder, "amount": left})
        if roll < 0.6:
            bid = {"bidder": bidder, "amount": amount, "source": "commission"}
            return await self.send(lot, "bids", bid)
        return await self.send(lot, "bids", {"amount": amount, "kind": "max"}, bidder)


async def keep_a_sealed_book(plan: Plan) -> None:
    options, clerk = plan.options, _Bookkeeper(plan, "sealed")
    await clerk.staff.call("PUT", clerk.sale, TERMS)
    await clerk.staff.call("PUT", f"{clerk.sale}/bidders/{EXPORTER}", {"buyer_class": "export"})
    await clerk.set_limits(None)
    await asyncio.sleep(plan.start - options.clock.now())
    lots: list[list[Json]] = []
    while options.clock.now() < plan.start + options.seconds:
        lots.append(await clerk.offer(str(len(lots) + 1)))
    (options.out / FILE).write_text(json.dumps(lots))


def _opening(book: dict[str, int]) -> tuple[str | None, int | None]:
    """The leader and the price. The book is in the order in which its bids were left."""
    if not book:
        return None, None
    leader, *others = sorted(book, key=lambda bidder: -book[bidder])
    price = min(book[leader], book[others[0]] + STEP) if others else OPENING
    return leader, RESERVE if price < RESERVE <= book[leader] else price


def _take(book: dict[str, int], step: Json) -> bool:
    """Follows one request before the opening, and returns whether it must be accepted."""
    if step["route"] == "reoffer":
        return True
    bidder, amount = step["bidder"] or step["body"]["bidder"], step["body"]["amount"]
    if step["route"] == "bids":
        if amount < OPENING or amount <= book.get(bidder, 0):
            return False
        book.pop(bidder, None)
        book[bidder] = amount
        return True
    return book.get(bidder) == amount and bool(book.pop(bidder))


def _misbilled(settlement: Json, steps: list[Json]) -> bool:
    buyer, hammer = settlement["buyer"], settlement["hammer"]
    bids = [step for step in steps if step["route"] == "bids" and step["answers"][0][0] == 201]
    winning = [bid for bid in bids if (bid["bidder"] or bid["body"]["bidder"]) == buyer][-1]
    plain = charges(TERMS, hammer)
    due = {"premium": plain["premium"], "royalty": min(7, (hammer * 4 + 50) // 100)}
    due |= {"online": 5} if winning["bidder"] else {}
    due |= {"tax": 0 if buyer == EXPORTER else plain["tax"]}
    lines = {line["code"]: line["amount"] for line in settlement["lines"]}
    sums = (settlement["total"], hammer + settlement["premium"] + settlement["tax"])
    return lines != due or set(sums) != {hammer + sum(due.values())}


def sealed_books_follow_the_rules(lots: list[list[Json]]) -> Iterator[str]:
    for steps in lots:
        book: dict[str, int] = {}
        for step in steps:
            (first, second), after = step["answers"], step["after"]
            if after.get("status") == "sold" and _misbilled(after["settlement"], steps):
                yield f"the charges are wrong: {step}"
            if first != second:
                yield f"a retry got another answer: {step}"
            if step["route"] == "rostrum":
                book.pop(step.get("barred") or "", None)
                due = (True, *_opening(book))
            else:
                due = (_take(book, step), None, None)
                receipt = json.loads(first[1]) if first[0] == 201 else {}
                told = (receipt.get("standing", "held"), receipt.get("price"))
                if (after["version"], after["bids"], *told) != (1, 0, "held", None):
                    yield f"something shows of a sealed book: {step}"
            if due != (first[0] < 300, after.get("leader"), after["price"]):
                yield f"acceptance, leader and price should be {due}: {step}"
                break
