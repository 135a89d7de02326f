"""A sale whose conditions keep changing, and a bidder who accepts them and bids, in turn."""

import json
import random
from collections.abc import Awaitable, Callable, Iterator

from .record import Json
from .staff import COMMON_TERMS, Plan, Staff

FILE = "conditions.json"
Twice = Callable[[str, str, str, Json], Awaitable[list[tuple[int, str]]]]


class Reader:
    def __init__(self, plan: Plan, staff: Staff, twice: Twice) -> None:
        self.plan, self.staff, self.twice = plan, staff, twice
        self.sale = f"/v1/sales/check-{plan.options.seed}-conditions"
        self.chance = random.Random(f"{plan.options.seed}/conditions")
        self.steps: list[Json] = []
        self.version = 0

    async def open(self) -> None:
        ladder = [{"from": 0, "step": 1}]
        await self.staff.call(
            "PUT", self.sale, COMMON_TERMS | {"kind": "live", "increments": ladder}
        )
        await self.staff.call("PUT", f"{self.sale}/bidders/b0", {})
        await self.staff.call("PUT", f"{self.sale}/lots/1", {"title": "Lot 1", "opening": 1})

    async def step(self) -> None:
        token, roll = await self.plan.token("b0"), self.chance.random()
        body: Json
        if roll < 0.2:
            self.version += 1
            method, route, body = "PUT", "conditions", {"text": f"Version {self.version}"}
            token = self.plan.options.token
        elif roll < 0.55:
            named = max(1, self.version - self.chance.randrange(2))
            method, route, body = "PUT", "my/registration", {"accepts_conditions": named}
        else:
            amount = len(self.steps) + 1
            method, route, body = "POST", "lots/1/bids", {"amount": amount, "kind": "max"}
        answers = await self.twice(method, f"{self.sale}/{route}", token, body)
        self.steps.append({"body": body, "answers": answers})

    async def save(self) -> None:
        events = await self.staff.pages(f"{self.sale}/history?limit=1000", "events")
        logged = [e["conditions_version"] for e in events if e["type"] == "conditions_accepted"]
        record = {"steps": self.steps, "logged": logged}
        (self.plan.options.out / FILE).write_text(json.dumps(record))


def conditions_bind(record: Json) -> Iterator[str]:
    version, accepted = 0, [0]
    for step in record["steps"]:
        (first, second), body, due = step["answers"], step["body"], None
        if "text" in body:
            version += 1
        elif "amount" in body:
            due = None if accepted[-1] == version else "conditions_not_accepted"
        elif body["accepts_conditions"] != version:
            due = "conditions_changed"
        elif accepted[-1] != version:
            accepted.append(version)
        if first != second or json.loads(first[1]).get("code") != due:
            yield f"both answers should be {due or 'a success'} under version {version}: {step}"
    if record["logged"] != accepted[1:]:
        yield f"the history should have acceptances of {accepted[1:]}, not {record['logged']}"
