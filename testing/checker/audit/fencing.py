"""Promise 4 on the wire: each check yields a sentence for every violation among the deliveries."""

import json
from collections import defaultdict
from collections.abc import Iterator

from .record import NO_ANSWER, REFUSED, Delivery

FENCED = 412


def deliveries_repeat(deliveries: list[Delivery]) -> Iterator[str]:
    firsts: dict[tuple[str, str, str], Delivery] = {}
    for delivery in deliveries:
        body = json.loads(delivery.body)
        if not body["id"] == delivery.id == delivery.key:
            yield f"the body and the headers name different ids: {delivery}"
        adjustment = body["id"] if body.get("adjusts") else ""
        first = firsts.setdefault((body["sale"], body["lot"], adjustment), delivery)
        if first.body != delivery.body:
            yield f"one lot was delivered as other bytes: {first}, then {delivery}"
    for (sale, lot, adjustment), delivery in firsts.items():
        settlement = firsts.get((sale, lot, ""))
        if adjustment and (not settlement or json.loads(delivery.body)["adjusts"] != settlement.id):
            yield f"an adjustment does not name its lot's settlement: {delivery}"


def tokens_fence(deliveries: list[Delivery]) -> Iterator[str]:
    """A delivery that reached the receiver and got no answer may or may not have been taken."""
    owners: dict[tuple[int, int], str] = {}
    surely_seen: dict[int, int] = defaultdict(int)
    perhaps_seen: dict[int, int] = defaultdict(int)
    booked, perhaps_booked = set(), set()
    for delivery in deliveries:
        shard, token = delivery.shard, delivery.token
        if owners.setdefault((shard, token), delivery.source) != delivery.source:
            yield f"{owners[shard, token]} also used the token of {delivery}"
        if delivery.answer == REFUSED:
            continue
        if delivery.status == FENCED:
            if delivery.id in booked or token >= perhaps_seen[shard]:
                yield f"fenced out without cause: {delivery}"
        elif delivery.confirmed:
            if delivery.id not in perhaps_booked and token < surely_seen[shard]:
                yield f"booked after token {surely_seen[shard]}: {delivery}"
            booked.add(delivery.id)
            surely_seen[shard] = max(surely_seen[shard], token)
        elif delivery.status != NO_ANSWER and delivery.status < 500:
            yield f"the receiver rejected {delivery}"
        if delivery.status != FENCED:
            perhaps_booked.add(delivery.id)
        perhaps_seen[shard] = max(perhaps_seen[shard], token)


def summary(deliveries: list[Delivery]) -> str:
    """Says how much the checks had to work on."""
    tokens = defaultdict(set)
    for delivery in deliveries:
        tokens[delivery.id].add(delivery.token)
    return (
        f"{len(deliveries)} deliveries of {len(tokens)} settlements; "
        f"{sum(len(used) > 1 for used in tokens.values())} came from more than one owner, "
        f"and {sum(delivery.status == FENCED for delivery in deliveries)} were fenced out"
    )
