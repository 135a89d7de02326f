"""Staff who pause, withdraw or save just before a lot's end."""

import json
import random
import time
from datetime import datetime, timezone

from house import FAR, Api
from trade import Record, Request

NOTICE_S = 2
MARGIN_S = 0.3


class LastCalls:
    def __init__(self, staff: Api, sale: str, chance: random.Random) -> None:
        self.staff, self.chance, self.record = staff, chance, Record(staff.urls)
        self.path, self.lots = f"/v1/sales/{sale}", 0
        staff.do("PUT", self.path, {"title": "T", "currency": "GBP", "soft_close_ms": 0})
        self.sent: list[tuple[float, str, bool]] = []

    def step(self) -> None:
        self.lots += 1
        lot, end = f"{self.path}/lots/{self.lots}", time.time() + NOTICE_S
        ends_at = datetime.fromtimestamp(end, timezone.utc).isoformat(timespec="milliseconds")
        spec = {"title": "Jug", "opening": 100}
        if self.staff.send("PUT", lot, spec | {"ends_at": ends_at})[0] >= 300:
            return  # A fault outlasted the notice.
        kind, method, path, body, wanted = self.chance.choice(
            [
                ("pause", "POST", f"{self.path}/pause", {}, "open"),
                ("withdrawal", "POST", f"{lot}/withdraw", {}, "withdrawn"),
                ("save", "PUT", lot, spec | {"ends_at": FAR}, "open"),
            ]
        )
        time.sleep(max(0, end - MARGIN_S - self.chance.uniform(0, 0.3) - time.time()))
        if (sent := time.time()) > end - MARGIN_S:
            return
        key = f"call-{self.lots}"
        self.record.write(Request(self.staff.token, method, path, json.dumps(body).encode(), key))
        time.sleep(max(0, end + 0.5 - time.time()))
        what = f"{kind} of {lot}, which ends at {end:.3f}: {self.record.tries}"
        self.sent.append((sent, what, self.staff.do("GET", lot)["status"] == wanted))
        self.staff.do("POST", f"{self.path}/resume", {})


def check(staff: list[LastCalls]) -> None:
    sent = [each for it in staff for each in it.sent]
    lost = [(at, what) for at, what, counted in sent if not counted]
    print(f"  last calls: {len(sent)}, of which {len(lost)} lost")
    assert sent and not lost, lost
