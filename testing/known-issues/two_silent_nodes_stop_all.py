"""After a power cut, a shard whose members are all back must resume."""

import json
from typing import Any

from kit import Site, eventually, main, need, within


def shards(site: Site) -> Any:
    return json.loads(site.operate("status", "--json", check=False) or "{}").get("shards") or [{}]


def check(site: Site) -> str | None:
    def spread() -> bool:
        return len({node for shard in shards(site) for node in shard.get("replicas", [])}) == 5

    site.join("l4", "l5")
    need(eventually(spread), "the new nodes were given no replicas")
    site.wait_healthy()
    members = shards(site)[0]["replicas"]
    site.reboot(*site.ledgers)
    site.start(*members)
    if within(15, lambda: shards(site)[0].get("owner")):
        return None
    silent = set(site.ledgers) - set(members)
    need(site.says(*(f"{name} at {site.address(name)}" for name in silent)), "they are not named")
    site.vouch("--no-old-disks")
    need(eventually(lambda: shards(site)[0].get("owner")), "the operator's word did not help")
    return "the directory has all its members back, and waits for an operator's word"


main(check)
