"""The auction rules, written again from docs/rules.md and journal/bid-hot-path.md."""

from dataclasses import dataclass

from .record import ABSENTEE, CLOSED, Json, millis


def _rungs() -> list[int]:
    decade = [*range(100, 200, 10), *range(200, 300, 20), 300, 320, 350, 380, 400, 420, 450, 480]
    decade += range(500, 1000, 50)
    major = [*range(1, 10), *range(10, 100, 5)]
    major += [rung * 10**power for power in range(13) for rung in decade]
    return [rung * 100 for rung in major]


RUNGS = _rungs()


def next_bid(terms: Json, amount: int) -> int:
    if terms["increments"] == "saleroom":
        return next(rung for rung in RUNGS if rung > amount)
    steps: list[int] = [band["step"] for band in terms["increments"] if band["from"] <= amount]
    return amount + steps[-1]


def charges(terms: Json, hammer: int) -> dict[str, int]:
    """Marginal premium and the tax on it, each rounded once, half up."""
    tiers = terms["premium"]
    tops = [tier["from"] for tier in tiers[1:]] + [hammer]
    exact = sum(max(0, min(hammer, top) - t["from"]) * t["bps"] for t, top in zip(tiers, tops))
    premium = (exact + 5000) // 10000
    tax = (premium * terms["tax_bps"] + 5000) // 10000
    return {"hammer": hammer, "premium": premium, "tax": tax, "total": hammer + premium + tax}


@dataclass
class Lot:
    """One lot's state. Spending limits span lots, so they are judged elsewhere."""

    terms: Json
    opening: int
    reserve: int
    status: str
    ends_at: int | None
    version: int = 1
    price: int | None = None
    leader: str | None = None
    maximum: int = 0
    paused: bool = False

    @staticmethod
    def new(terms: Json, spec: Json) -> "Lot":
        timed = terms["kind"] == "timed"
        status, end = ("open", millis(spec["ends_at"])) if timed else ("upcoming", None)
        return Lot(terms, spec["opening"], spec.get("reserve", 0), status, end)

    @property
    def ask(self) -> int:
        return self.opening if self.price is None else next_bid(self.terms, self.price)

    @property
    def sells(self) -> bool:
        return self.price is not None and self.price >= self.reserve

    def bar(self, kind: str, at: int) -> str | None:
        """Why the lot takes no bid of this kind from anyone, if so."""
        if self.status in CLOSED or (self.ends_at is not None and at >= self.ends_at):
            return "closed"
        if self.status == "hammered":
            return "hammered"
        if self.status == "upcoming" and kind == "exact":
            return "not_on_block"
        return "paused" if self.paused else None

    def bid(self, bidder: str, amount: int, kind: str, at: int) -> str:
        """Applies a bid, and returns its standing or the code of its refusal."""
        if refusal := self.bar(kind, at) or self._fault(bidder, amount, kind):
            return refusal
        before = (self.price, self.leader)
        if self.leader == ABSENTEE and self.price:
            self.maximum = self.price
        if self.leader is not None and amount <= self.maximum:
            price = min(self.maximum, next_bid(self.terms, amount))
        else:
            price = amount if kind == "exact" else self._price_to_lead(bidder, amount)
            self.leader, self.maximum = bidder, amount
        self.price = self.reserve if price < self.reserve <= self.maximum else price
        if before != (self.price, self.leader):
            self.version += 1
            if self.ends_at is not None:
                self.ends_at = max(self.ends_at, at + self.terms["soft_close_ms"])
        return "leading" if self.leader == bidder else "outbid"

    def _price_to_lead(self, bidder: str, maximum: int) -> int:
        if self.price is None:
            return self.opening
        if bidder == self.leader:
            return self.price
        return min(maximum, next_bid(self.terms, self.maximum))

    def _fault(self, bidder: str, amount: int, kind: str) -> str | None:
        valid = self.terms["increments"] != "saleroom" or amount == self.opening or amount in RUNGS
        if bidder != self.leader:
            return "too_low" if amount < self.ask else None if valid else "off_increment"
        if not valid:
            return "off_increment"
        meets_reserve = not self.sells and amount >= self.reserve
        raises = amount > self.maximum and (kind == "max" or meets_reserve)
        return None if raises else "already_leading"
