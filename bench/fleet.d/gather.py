"""Packs every host's --out into one file on the accounts machine."""

import argparse
import io
import tarfile
from typing import Any

from barrier import Barrier
from machine import Machine

# The end of a longer log is kept with its beginning.
LOG_BYTES = 200_000


def gather(machine: Machine, barrier: Barrier, args: argparse.Namespace) -> dict[str, Any]:
    mine = io.BytesIO()
    with tarfile.open(fileobj=mine, mode="w") as archive:
        for file in machine.out.iterdir() if not barrier.server else ():
            if file.is_file():
                content = file.read_bytes()
                if file.suffix == ".log" and len(content) > 2 * LOG_BYTES:
                    content = content[:LOG_BYTES] + b"\n...\n" + content[-LOG_BYTES:]
                entry = tarfile.TarInfo(f"{machine.host}/{file.name}")
                entry.size = len(content)
                archive.addfile(entry, io.BytesIO(content))
    barrier.call("PUT", f"/out/{machine.host}", mine.getvalue())
    hosts = barrier.meet().brought
    if not hosts:
        return {}
    packed = machine.out / "hosts.tar.xz"
    with tarfile.open(packed, "w:xz", preset=1) as archive:  # type: ignore[call-arg]
        for host in sorted(hosts):
            with tarfile.open(fileobj=io.BytesIO(barrier.call("GET", f"/out/{host}"))) as t:
                for entry in t:
                    archive.addfile(entry, t.extractfile(entry))
    return {"gathered": len(hosts), "megabytes": round(packed.stat().st_size / 1e6, 1)}
