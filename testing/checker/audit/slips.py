"""A live sale whose clerk keeps correcting slips, judged by "Corrections" in docs/rules.md.

One client does everything in turn, and sends each request until two gateways have answered it. So
the record alone says what the sale was asked, in what order, whatever faults came between.
"""

import asyncio
import itertools
import json
import random
from collections.abc import Iterator
from dataclasses import dataclass, field, replace

from .catalogue import Cataloguer
from .conditions import Reader
from .net import Http
from .record import NO_ANSWER, Json
from .staff import COMMON_TERMS, Plan, Staff
from .watch_lists import FILE as WATCHES

FILE = "slips.json"
OPENING, STEP = 100, 10
BIDDERS = ["b0", "b1", "b2"]
STEPS_A_LOT = 25
MOST_WATCHED = 500
FIRST_BID: Json = {"amount": OPENING, "kind": "max"}


class Clerk:
    def __init__(self, plan: Plan, name: str) -> None:
        self.plan = plan
        self.sale = f"/v1/sales/check-{plan.options.seed}-{name}"
        self.staff = Staff(plan.options.gateways, plan.options)
        self.chance = random.Random(f"{plan.options.seed}/{name}")
        self.gateways = itertools.cycle([Http(url) for url in plan.options.gateways])
        self.watches: list[Json] = []
        self.reader = Reader(plan, self.staff, self.twice)
        self.cataloguer = Cataloguer(plan, self.staff, self.twice)

    async def offer(self, lot: str) -> list[Json]:
        spec = {"title": f"Lot {lot}", "opening": OPENING}
        state = await self.staff.call("PUT", f"{self.sale}/lots/{lot}", spec)
        steps = [await self.send(lot, "rostrum", {"action": "open", "version": state["version"]})]
        for _ in range(STEPS_A_LOT):
            steps.append(await self.act(steps[-1]["after"]))
            if self.chance.random() < 0.2:
                await self.watch(steps[-1]["after"])
                await self.reader.step()
                await self.cataloguer.step()
            await asyncio.sleep(0.05)
        last = steps[-1]["after"]
        if last["status"] != "withdrawn":
            for action in ["hammer", "confirm"] if last["price"] else ["pass"]:
                body = {"action": action, "version": steps[-1]["after"]["version"]}
                steps.append(await self.send(last["lot"], "rostrum", body))
        for _ in range(3):
            sell = {"bidder": self.chance.choice(BIDDERS), "hammer": OPENING}
            body = self.chance.choice([sell, {"outcome": "cancelled"}])
            steps.append(await self.send(last["lot"], "adjustments", body))
        return steps

    async def publish(self, terms: Json) -> list[Json]:
        """Lot 0 gets a bid while the sale is a draft, and one after, and is never offered."""
        await self.staff.call("PUT", self.sale, terms | {"visibility": "draft"})
        await self.staff.call("POST", f"{self.sale}/bidders", [{"bidder": b} for b in BIDDERS])
        await self.staff.call("PUT", f"{self.sale}/lots/0", {"title": "Lot 0", "opening": OPENING})
        hidden = await self.send("0", "bids", FIRST_BID, "b0") | {"barred": True}
        await self.staff.call("PUT", self.sale, terms | {"visibility": "unlisted"})
        return [hidden, await self.send("0", "bids", FIRST_BID, "b0")]

    async def end(self) -> Json:
        await self.staff.call("POST", f"{self.sale}/end", {})
        return await self.send("0", "bids", FIRST_BID | {"amount": 900}, "b1") | {"barred": True}

    async def act(self, state: Json) -> Json:
        lot, bidder, roll = state["lot"], self.chance.choice(BIDDERS), self.chance.random()
        if state["status"] == "withdrawn" or (state["price"] and roll < 0.15):
            bids = await self.staff.pages(f"{self.sale}/lots/{lot}/bids?limit=1000", "events")
            place = self.chance.randrange(len(bids))
            body = {"carry_bids": True, "strike": [bids[::-1][place]["sequence"]]}
            return await self.send(lot, "reoffer", body) | {"struck": place}
        if not state["price"] or roll < 0.7:
            amount = state["ask"] + STEP * self.chance.randrange(4)
            bid = {"amount": amount, "kind": self.chance.choice(["exact", "max"])}
            if roll < 0.3:
                source = self.chance.choice(["commission", "telephone"])
                by_clerk = await self.send(lot, "bids", bid | {"bidder": bidder, "source": source})
                return by_clerk | {"bidder": bidder}
            return await self.send(lot, "bids", bid, bidder)
        if roll < 0.8:
            return await self.send(lot, "maximum", {"amount": state["price"]})
        if roll < 0.85:
            return await self.send(lot, "withdraw", {})
        hand = {"action": "bid", "override": True, "bidder": bidder, "version": state["version"]}
        return await self.send(lot, "rostrum", hand)

    async def send(self, lot: str, route: str, body: Json, bidder: str = "") -> Json:
        options, path = self.plan.options, f"{self.sale}/lots/{lot}"
        token = await self.plan.token(bidder) if bidder else options.token
        answers = await self.twice("POST", f"{path}/{route}", token, body)
        moved = "-R" if route == "reoffer" and answers[0][0] == 200 else ""
        after = await self.staff.call("GET", f"{path}{moved}/entry")
        return {"route": route, "body": body, "bidder": bidder, "answers": answers, "after": after}

    async def watch(self, state: Json) -> None:
        method, token = self.chance.choice(["PUT", "DELETE"]), await self.plan.token("b0")
        if self.watches and len(self.watches[-1]["after"]) == MOST_WATCHED:
            method = "DELETE"
        path = f"{self.sale}/my/watchlist/{state['lot']}"
        answers = await self.twice(method, path, token, {})
        after = (await self.staff.call("GET", f"{self.sale}/bidders/b0/bids")).get("watching", [])
        number = state.get("number", state["lot"])
        self.watches.append(
            {"method": method, "number": number, "answers": answers, "after": after}
        )

    async def twice(self, method: str, path: str, token: str, body: Json) -> list[tuple[int, str]]:
        key = f"slip-{self.chance.getrandbits(64)}"
        answers: list[tuple[int, str]] = []
        while len(answers) < 2:
            answer = await next(self.gateways).call(method, path, token, body, key)
            if answer[0] not in (NO_ANSWER, 429, 503):
                answers.append(answer)
            elif self.plan.options.clock.now() > self.plan.deadline:
                raise RuntimeError(f"{method} {path}: {answer}")
            else:
                await asyncio.sleep(0.1)
        return answers


async def correct_slips(plan: Plan) -> None:
    options, clerk = plan.options, Clerk(plan, "slips")
    terms = COMMON_TERMS | {"kind": "live", "increments": [{"from": 0, "step": STEP}]}
    lots = [await clerk.publish(terms)]
    await clerk.reader.open()
    await clerk.cataloguer.open()
    await asyncio.sleep(plan.start - options.clock.now())
    while options.clock.now() < plan.start + options.seconds:
        lots.append(await clerk.offer(str(len(lots) + 1)))
    lots[0].append(await clerk.end())
    await clerk.reader.save()
    clerk.cataloguer.save()
    (options.out / FILE).write_text(json.dumps(lots))
    (options.out / WATCHES).write_text(json.dumps(clerk.watches))


@dataclass
class _Bid:
    bidder: str
    amount: int
    exact: bool
    wins_tie: bool = False
    in_room: bool = False
    lowered: bool = False


@dataclass
class _Bidding:
    bids: list[_Bid] = field(default_factory=list)
    withdrawn: bool = False
    buyer: str | None = None

    def standing(self) -> tuple[str | None, int | None, int]:
        """The leader, the price and the leader's maximum."""
        leader, price, maximum = None, None, 0
        for bid in self.bids:
            if bid.bidder == leader:
                maximum = bid.amount
            elif bid.amount + bid.wins_tie > maximum:
                enough = min(bid.amount, maximum + STEP) if leader else OPENING
                leader, price, maximum = bid.bidder, bid.amount if bid.exact else enough, bid.amount
            else:
                price = max(price or 0, min(maximum, bid.amount + STEP))
        return leader, price, maximum

    def ask(self) -> int:
        price = self.standing()[1]
        return price + STEP if price else OPENING

    def strike(self, struck: int) -> None:
        old, self.bids = self.bids, self.bids[:struck]
        last_was_dropped = True
        for place, bid in enumerate(old[struck + 1 :], struck + 1):
            (leader, _, maximum), met = self.standing(), _Bidding(old[:place]).ask()
            if bid.bidder == leader or self.ask() < met:
                bid = self.without_slip(bid, met, last_was_dropped)
            last_was_dropped = bid.bidder == leader and bid.amount < maximum
            if not last_was_dropped:
                self.bids.append(bid)

    def without_slip(self, bid: _Bid, met: int, last_was_dropped: bool) -> _Bid:
        """What becomes of a bid that met this ask, now that there is another."""
        leader, price, maximum = self.standing()
        if not (bid.in_room and bid.exact):
            return replace(bid, exact=False)
        wins_tie = bid.wins_tie and not last_was_dropped
        if price and (wins_tie or bid.bidder == leader):
            amount = price
        else:
            amount = maximum + STEP if price and bid.amount > met else self.ask()
        return replace(bid, amount=min(bid.amount, amount), wins_tie=wins_tie)

    def take(self, step: Json) -> bool:
        """Follows one request, and returns whether it must be accepted."""
        (leader, price, maximum), body = self.standing(), step["body"]
        if step.get("barred"):
            return False
        if step["route"] == "bids":
            if step["bidder"] == leader and (body["kind"] == "exact" or body["amount"] <= maximum):
                return False
            exact, in_room = body["kind"] == "exact", body.get("source") == "telephone"
            self.bids.append(_Bid(step["bidder"], body["amount"], exact, in_room=in_room))
        elif body.get("override"):
            if body["bidder"] == leader or maximum != price:
                return False
            self.bids.append(_Bid(body["bidder"], maximum, exact=True, wins_tie=True, in_room=True))
        elif step["route"] == "maximum":
            for bid in self.bids:
                if bid.bidder == leader and bid.amount > body["amount"]:
                    bid.amount, bid.lowered = body["amount"], True
        elif step["route"] == "reoffer":
            slip = self.bids[step["struck"]]
            if slip.lowered and sum(b.lowered and b.bidder == slip.bidder for b in self.bids) > 1:
                return False
            self.strike(step["struck"])
            self.withdrawn = False
        elif step["route"] == "withdraw":
            self.withdrawn = True
        elif body.get("action") == "confirm":
            self.buyer = leader
        elif step["route"] == "adjustments":
            if self.withdrawn or not (self.buyer or "bidder" in body):
                return False
            self.buyer = body.get("bidder")
        return True


def corrections_follow_the_rules(lots: list[list[Json]]) -> Iterator[str]:
    for steps in lots:
        bidding = _Bidding()
        for step in steps:
            (first, second), after = step["answers"], step["after"]
            due = (bidding.take(step), *bidding.standing()[:2])
            close = after.get("settlement", {"buyer": None, "adjustments": []})
            if [close, *close["adjustments"]][-1]["buyer"] != bidding.buyer:
                yield f"the buyer should be {bidding.buyer}: {step}"
            if first != second:
                yield f"a retry got another answer: {step}"
            if due != (first[0] < 300, after.get("leader"), after["price"]):
                yield f"acceptance, leader and price should be {due}: {step}"
                break
