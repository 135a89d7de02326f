"""Checks what the buyers of trade.py's sales owe, against the terms and in every place that says it."""

from collections import Counter, defaultdict

from house import Api, Json
from trade import PREMIUM, TAX_BPS

AMOUNTS = ("hammer", "premium", "tax", "total")


def rounded(ten_thousandths: int) -> int:
    return (ten_thousandths + 5000) // 10000


def check_rates(booking: Json) -> None:
    hammer, premium, tax, total = (booking[it] for it in AMOUNTS)
    ends = [it["from"] for it in PREMIUM[1:]] + [hammer]
    parts = [max(0, min(hammer, end) - it["from"]) * it["bps"] for it, end in zip(PREMIUM, ends)]
    assert premium == rounded(sum(parts)), booking
    assert tax in [rounded(premium * it) for it in TAX_BPS], booking
    assert total == hammer + premium + tax, booking


def amounts(of: Json) -> Counter[str]:
    return +Counter({it: of[it] for it in AMOUNTS})


def check(staff: Api, books: Api, sales: list[str]) -> None:
    counts = Counter[str]()
    for path in sales:
        query = "?sale=" + path.split("/")[-1]
        kinds = ("settlements", "adjustments")
        booked = {it["id"]: it for kind in kinds for it in books.all(f"/v1/{kind}{query}", kind)}
        owed: dict[str, Counter[str]] = defaultdict(Counter)
        for lot in staff.all(f"{path}/lots?limit=1000", "lots"):
            if not (close := lot.get("settlement")):
                continue
            if close["buyer"]:
                assert (close["buyer"], close["hammer"]) == (lot["leader"], lot["price"]), lot
            steps = [close, *close["adjustments"]]
            for step in steps:
                copy = booked.pop(step["id"])
                assert (step["buyer"], amounts(step)) == (copy["buyer"], amounts(copy)), lot
                check_rates(copy)
            counts.update(closes=1, adjustments=len(steps) - 1)
            if steps[-1]["buyer"]:
                owed[steps[-1]["buyer"]] += amounts(steps[-1])
        assert not booked, booked
        invoices = staff.all(f"{path}/invoices", "invoices")
        assert {it["buyer"]["bidder"]: amounts(it["totals"]) for it in invoices} == owed, path
        summary = staff.do("GET", f"{path}/summary")
        assert amounts(summary["totals"]) == sum(owed.values(), Counter()), path
        counts.update(invoices=len(owed))
    assert counts["invoices"]
    print(f"  totals agree: {dict(counts)}")
