"""The only gateway dies before a lot's end. The status and the owner's log say what it awaits."""

import json
import time

from drill import Cluster, expect, kit, main

AWAITED = "sale s awaits "


def drill(site: Cluster) -> None:
    def diagnoses() -> list[str]:
        shards = json.loads(site.operate("status", "--json", check=False))["shards"]
        return [it["overdue_close"] for it in shards if it["overdue_close"]]

    site.found()
    site.sale()
    site.lot(1, ends_at=kit.rfc3339(time.time() + 3))
    site.kill("g1")
    expect("the JSON names the sale", kit.within(20, lambda: AWAITED in "".join(diagnoses())))
    expect("so does the text", f"overdue close: {AWAITED}" in site.operate("status", check=False))
    log = site.dir / "l1.log"
    expect("and the log", kit.within(5, lambda: AWAITED in log.read_text()))
    site.start("g1")
    expect("the lot closes", kit.eventually(lambda: site.state(1)["status"] == "passed"))
    expect("the status forgets it", kit.eventually(lambda: not diagnoses()))


if __name__ == "__main__":
    main(drill, ledgers=1)
