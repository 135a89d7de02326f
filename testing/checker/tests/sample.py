"""A small, faultless record: one lot on which A holds 200, B bids 150, and B is then too late."""

import json

from audit.record import Attempt, Json, Note, SaleRecord, Sighting, rfc3339
from audit.staff import COMMON_TERMS

T = 1_800_000_000.0
END = rfc3339(T + 1)


def event(kind: str, at: float, version: int, price: int | None, **more: object) -> Json:
    state = {"version": version, "price": price, "status": "open", "ends_at": END}
    return {"type": kind, "at": rfc3339(T + at), **state, **more}


def bid(at: float, version: int, price: int, key: str, amount: int, **outcome: str) -> Json:
    """The bidder is the key's first letter."""
    kind = "bid_refused" if "code" in outcome else "bid_accepted"
    request = {"bidder": key[0], "key": key, "amount": amount, "kind": "max"}
    return event(kind, at, version, price) | request | outcome


def attempt(logged: Json, sent: float, stream: str = "") -> Attempt:
    status = 201 if logged["type"] == "bid_accepted" else 409
    body = json.dumps(logged | {"lot": "1"})
    request = ("1", logged["bidder"], logged["key"], logged["amount"], "max")
    return Attempt(*request, stream, T + sent, T + sent + 0.01, status, body)


def sighting(seen: float, version: int, stream: str = "s", asked: float | None = None) -> Sighting:
    status, price = {2: ("open", 100), 3: ("open", 160), 4: ("sold", 160)}[version]
    return Sighting("1", stream, asked, 0, T + seen, version, status, price, price + 10, END)


def faultless() -> SaleRecord:
    terms = COMMON_TERMS | {"increments": [{"from": 0, "step": 10}], "default_limit": 200}
    history = [
        event("lot_created", 0, 1, None),
        bid(0.1, 2, 100, "A1", 200, standing="leading"),
        bid(0.2, 3, 160, "B1", 150, standing="outbid"),
        event("closed", 1.01, 4, 160, status="sold", bidder="A"),
        bid(1.2, 4, 160, "B2", 300, code="closed", status="sold"),
    ]
    owed = {"id": "x", "buyer": "A", "hammer": 160, "premium": 40, "tax": 8, "total": 208}
    state = {"lot": "1", "version": 4, "status": "sold", "price": 160, "ask": 170, "ends_at": END}
    return SaleRecord(
        terms=terms,
        lots={"1": {"opening": 100, "ends_at": END}},
        histories={"1": history},
        states={"1": state},
        settlements={"1": owed | {"status": "settled"}},
        bookings=[owed | {"lot": "1"}],
        invoices=[{"buyer": {"bidder": "A"}, "lines": [owed | {"lot": "1"}], "totals": owed}],
        balances=[{"account": "buyer:A", "balance": 208}, {"account": "sellers", "balance": -208}],
        attempts=[attempt(history[1], 0.1), attempt(history[2], 0.2), attempt(history[4], 1.2)],
        sightings=[sighting(0.15, 2), sighting(0.25, 3), sighting(1.05, 4)],
        notes=[Note("won", T + 1.05, "1", "A"), Note("outbid", T + 0.25, "1", "B", 3)],
    )
