"""Staff during a run: a clerk on each live sale's rostrum, pauses, and who owns each sale."""

import asyncio
import itertools
import json
import random

from .net import Http
from .record import ABSENTEE, CLOSED, NO_ANSWER, Attempt, Json, Note, Recorder
from .staff import FLOOR_BIDDER, Plan, Sale, Staff

CLERK = "clerk"
ABSENTEE_MAXIMUM = 500
OWNER_POLL_S = 0.25


def _next_action(state: Json, chance: random.Random, on_block_s: float) -> Json:
    if state["status"] == "upcoming":
        return {"action": "open"}
    if state["status"] == "hammered":
        return {"action": "reopen" if chance.random() < 0.3 else "confirm"}
    if on_block_s < 1.5:
        return {"action": "bid", "amount": state["ask"], "bidder": FLOOR_BIDDER, "source": "floor"}
    if on_block_s < 2.5 and not state.get("fair_warning_ends_at"):
        return {"action": "fair_warning"}
    return {"action": "hammer" if state["price"] and state["reserve_met"] else "pass"}


async def conduct(plan: Plan, sale: Sale, recorder: Recorder) -> None:
    """A clerk's attempts record the version that the clerk saw as their amount."""
    options, now = plan.options, plan.options.clock.now
    staff = Staff(options.gateways, options)
    gateways = itertools.cycle(enumerate(map(Http, plan.gateways_of(sale.name))))
    chance = random.Random(f"{options.seed}/{sale.name}")
    keys = (f"clerk-{number}" for number in itertools.count())
    await asyncio.sleep(plan.start - now())
    for lot in sale.lots:
        path, began = f"{sale.path}/lots/{lot}", now()
        while (state := await staff.call("GET", path))["status"] not in CLOSED:
            action = _next_action(state, chance, now() - began) | {"version": state["version"]}
            request = (lot, CLERK, key := next(keys), state["version"], action["action"], "")
            answers = 0
            while answers < 2:
                sent, (place, gateway) = now(), next(gateways)
                if sent > plan.deadline:
                    return
                answer = await gateway.call("POST", f"{path}/rostrum", options.token, action, key)
                recorder.add(sale.name, Attempt(*request, sent, now(), *answer, place))
                answers += answer[0] not in (NO_ANSWER, 429, 503)
                await asyncio.sleep(0.1)


async def leave_and_decline(plan: Plan, sale: Sale, recorder: Recorder) -> None:
    """On a lot that is not yet in play. The first rival must find the maximum cut to the price."""
    options, now = plan.options, plan.options.clock.now
    staff, lot = Staff(options.gateways, options), list(sale.lots)[-1]
    token = (await staff.call("POST", "/v1/tokens", {"bidder": ABSENTEE}))["token"]
    path, body = f"{sale.path}/lots/{lot}/bids", {"amount": ABSENTEE_MAXIMUM, "kind": "max"}
    sent = now()
    answer = await Http(options.gateways[0]).call("POST", path, token, body, ABSENTEE)
    request = (lot, ABSENTEE, ABSENTEE, ABSENTEE_MAXIMUM, "max", "")
    recorder.add(sale.name, Attempt(*request, sent, now(), *answer))
    await staff.call("POST", f"{sale.path}/bidders", [{"bidder": ABSENTEE, "status": "declined"}])


async def pause_often(plan: Plan, sale: Sale, recorder: Recorder) -> None:
    """Notes each time in which the sale was certainly paused, and each copy of the pause."""
    options, now = plan.options, plan.options.clock.now
    staff = Staff(options.gateways, options)
    chance = random.Random(f"{options.seed}/{sale.name}")
    await asyncio.sleep(plan.start - now())
    for number in itertools.count():
        await asyncio.sleep(chance.uniform(1, 4))
        copies: list[tuple[float, str]] = []
        path, key = f"{sale.path}/pause", f"pause-{number}"
        await staff.call("POST", path, {}, key, lambda url: copies.append((now(), url)))
        began = now()
        for written, url in copies:
            gateway = str(options.gateways.index(url))
            recorder.add(sale.name, Note("pause_written", written, who=gateway, value=began))
        await asyncio.sleep(chance.uniform(0.05, 1.35))
        recorder.add(sale.name, Note("pause", began, value=now()))
        await staff.call("POST", f"{sale.path}/resume", {}, f"resume-{number}")


async def follow_owner(plan: Plan, sale: Sale, recorder: Recorder) -> None:
    """Asks the gateways in turn, and does not wait for one that is sick."""
    urls, last = plan.options.gateways, 0

    async def ask(place: int, gateway: Http) -> None:
        nonlocal last
        await asyncio.sleep(OWNER_POLL_S * place)
        while True:
            status, text = await gateway.call("GET", f"{sale.path}/owner", plan.options.token)
            if status == 200 and (owner := json.loads(text))["fencing_token"] > last:
                last = owner["fencing_token"]
                at = plan.options.clock.now()
                recorder.add(sale.name, Note("owner", at, str(owner["shard"]), owner["node"], last))
            await asyncio.sleep(OWNER_POLL_S * len(urls))

    await asyncio.gather(*(ask(place, Http(url)) for place, url in enumerate(urls)))
