"""A flood of large saves should leave other bids decided, even with the ledgers on one core."""

import contextlib
import json
import os
import threading
import time

from kit import Site, main, need, rfc3339

CONNECTIONS = 600
SECONDS = 15


def check(site: Site) -> str | None:
    end = rfc3339(time.time() + 3600)
    site.sale()
    site.lot(1, ends_at=end)
    site.bid(1, "ann", 1)
    tokens = [site.token("ann"), site.token("bob")]
    lot = {"title": "Large", "opening": 1, "ends_at": end, "description": "語" * 20_000}
    body = json.dumps({**lot, "images": ["語" * 1000] * 50}, ensure_ascii=False).encode()
    for n in range(12):
        site.do("PUT", f"/v1/sales/other-{n}", {"title": "Another", "currency": "GBP"})
    need(site.call("PUT", "/v1/sales/other-0/lots/0", body).status == 201, "a save was refused")
    core = {max(os.sched_getaffinity(0))}
    for name in site.ledgers:
        for thread in os.listdir(f"/proc/{site.processes[name].pid}/task"):
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread), core)
    until = time.monotonic() + SECONDS

    def save(n: int) -> None:
        while time.monotonic() < until:
            if site.call("PUT", f"/v1/sales/other-{n % 12}/lots/{n % 60}", body).status >= 300:
                time.sleep(0.5)

    for n in range(CONNECTIONS):
        threading.Thread(target=save, args=[n], daemon=True).start()
    amount = 1
    while time.monotonic() < until:
        amount += 1
        path = "/v1/sales/s/lots/1/bids"
        answer = site.call("POST", path, {"amount": amount}, tokens[1 - amount % 2], f"k{amount}")
        if b"outcome_unknown" in answer.body:
            return "a bid in another sale got outcome_unknown"
        time.sleep(0.1)
    return None


main(check)
