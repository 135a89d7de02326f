"""A second process under the name of the directory's owner must stop.

It has a copy of the disk, and the address of a stopped fellow.
"""

import json
import shutil
import signal
import time

from kit import Site, main, need, within


def check(site: Site) -> str | None:
    real = json.loads(site.operate("status", "--json"))["shards"][0]["owner"]
    site.send(signal.SIGSTOP, real)
    shutil.copytree(site.dir / real, site.dir / "twin")
    site.send(signal.SIGCONT, real)
    site.wait_healthy()
    time.sleep(3)
    fellow = next(name for name in reversed(site.ledgers) if name != real)
    site.kill(fellow)
    site.ports["twin"] = site.ports[fellow]
    site.start("twin", known_as=real)
    if within(20, lambda: site.processes["twin"].poll() is not None):
        need(
            "already running" in (site.dir / "twin.log").read_text(), "it ended for another reason"
        )
        return None
    return f"a second {real} still runs after 20 s"


main(check)
