"""An error should come within 3 s, even while every failed bid is retried on a timer of its own."""

import json
import os
import signal
import subprocess
from pathlib import Path

from kit import GAVEL, Site, main, need

OUTAGES = Path(__file__).resolve().parent.parent / "bench/outages"


def check(_: Site) -> str | None:
    settings = {"GAVEL": str(GAVEL), "OUTAGES": "2"}
    with subprocess.Popen(
        [str(OUTAGES), "--unbounded-retries"],
        env=os.environ | settings,
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        start_new_session=True,
    ) as run:
        try:
            figures = run.communicate()[0]
        finally:
            if run.poll() is None:
                os.killpg(run.pid, signal.SIGTERM)
    need(figures, "the storm gave no figures")
    slowest = json.loads(figures)["slowest_error_ms"]
    return f"an error took {slowest:.0f} ms" if slowest > 3000 else None


main(check, founded=False)
