"""A killed owner should be replaced within 1 s, even on a machine with far more work than cores."""

import contextlib
import json
import os
import subprocess
import sys
import time
from collections.abc import Iterator

from kit import Site, main, rfc3339

RIVALS = 40
SPIN = "import os\nparent = os.getppid()\nwhile os.getppid() == parent: pass"


@contextlib.contextmanager
def starved(site: Site) -> Iterator[None]:
    """The ledgers share one core with programs that never rest."""
    rivals = [subprocess.Popen([sys.executable, "-c", SPIN]) for _ in range(RIVALS)]
    core = {max(os.sched_getaffinity(0))}
    try:
        for process in *rivals, *(site.processes[name] for name in site.ledgers):
            for thread in os.listdir(f"/proc/{process.pid}/task"):
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(int(thread), core)
        yield
    finally:
        for rival in rivals:
            rival.kill()
            rival.wait()


def check(site: Site) -> str | None:
    site.sale()
    site.lot(1, ends_at=rfc3339(time.time() + 3600))
    site.bid(1, "ann", 10)
    site.token("bob")
    shards = json.loads(site.operate("status", "--json"))["shards"]
    owner = next(shard["owner"] for shard in shards if shard["open_lots"])
    with starved(site):
        killed = time.monotonic()
        site.processes[owner].kill()
        site.bid(1, "bob", 20)
        took = time.monotonic() - killed
    return f"the first receipt after an owner's death took {took:.1f} s" if took > 1 else None


main(check)
