"""Staff who amend a catalogue and a bidder who changes a profile, in turn. Each reads it back."""

import json
import random
from collections.abc import Iterator

from .conditions import Twice
from .record import Json
from .staff import COMMON_TERMS, Plan, Staff

FILE = "catalogue.json"
LOTS = ["1", "2", "3"]
MAKERS = ["Rie", "Coper"]
FIRST_PADDLE = 5000
TERMS = COMMON_TERMS | {
    "kind": "live",
    "starts_at": "2090-02-02T00:00:00.000Z",
    "venue": "King Street",
    "first_online_paddle": FIRST_PADDLE,
}


class Cataloguer:
    def __init__(self, plan: Plan, staff: Staff, twice: Twice) -> None:
        self.plan, self.staff, self.twice = plan, staff, twice
        self.sale = f"/v1/sales/check-{plan.options.seed}-catalogue"
        self.chance = random.Random(f"{plan.options.seed}/catalogue")
        self.steps: list[Json] = []

    async def open(self) -> None:
        await self.staff.call("PUT", self.sale, TERMS)
        lots = [{"lot": lot, "title": f"Lot {lot}", "opening": 1} for lot in LOTS]
        await self.staff.call("POST", f"{self.sale}/lots", lots)

    async def step(self) -> None:
        self.steps.append(await (self.amend() if self.chance.random() < 0.7 else self.sign_up()))

    async def amend(self) -> Json:
        lot, turn = self.chance.choice(LOTS), len(self.steps)
        body = {
            "attributes": [{"name": "Maker", "value": self.chance.choice(MAKERS)}],
            "low_estimate": self.chance.randrange(1, 4),
            "notice": f"Notice {turn}",
            "images": [f"{lot}_{turn}.jpg"],
        }
        path = f"{self.sale}/lots/{lot}/edit"
        answers = await self.twice("POST", path, self.plan.options.token, body)
        query = f"attribute=Maker:{MAKERS[0]}&sort=-estimate"
        found = await self.staff.pages(f"{self.sale}/lots?{query}", "lots")
        after = [{name: each.get(name) for name in ["lot", *body]} for each in found]
        return {"lot": lot, "body": body, "answers": answers, "after": after}

    async def sign_up(self) -> Json:
        token, profile = await self.plan.token("b1"), "/v1/bidders/b1/profile"
        body = {"name": f"Name {len(self.steps)}", "email_notices": self.chance.random() < 0.5}
        revision = (await self.staff.call("GET", profile))["revision"]
        answers = await self.twice("PUT", f"/v1/my/profile?based_on={revision}", token, body)
        answers += await self.twice("PUT", f"{self.sale}/my/registration", token, {})
        paddle = (await self.staff.call("GET", f"{self.sale}/bidders/b1"))["paddle"]
        after = await self.staff.call("GET", profile) | {"paddle": paddle}
        return {"body": body, "answers": answers, "after": after}

    def save(self) -> None:
        (self.plan.options.out / FILE).write_text(json.dumps(self.steps))


def amendments_are_kept(steps: list[Json]) -> Iterator[str]:
    lots: dict[str, Json] = {}
    for step in steps:
        body, after = step["body"], step["after"]
        if any(status >= 300 for status, _ in step["answers"]):
            yield f"a change or its retry was refused: {step}"
        if "lot" in step:
            lots[step["lot"]] = {"lot": step["lot"]} | body
            due = [lot for lot in lots.values() if lot["attributes"][0]["value"] == MAKERS[0]]
            due.sort(key=lambda lot: (-lot["low_estimate"], lot["lot"]))
            if after != due:
                yield f"the filtered lots should be {due}: {step}"
        elif after != after | body | {"paddle": FIRST_PADDLE}:
            yield f"the profile or the paddle is wrong: {step}"
