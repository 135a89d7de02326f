"""Every ledger's disk fails under bids, in the real kernel. A failed write must stop its ledger,
and no receipt may be lost. It needs root: run it with `unshare --mount`.

Each disk is ext4 on a sparse file. Filling the file system gives "no space", and filling the memory
that holds the file makes writes and syncs fail, and loses blocks.
"""

import contextlib
import itertools
import os
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

from drill import Cluster, expect, kit, main

BROKEN = 70
BIDS = "/v1/sales/s/lots/1/bids"


def shell(*words: str | Path) -> None:
    subprocess.run(words, check=True, stdout=subprocess.DEVNULL)


class Disk:
    def __init__(self, data: Path) -> None:
        self.data = data
        self.memory = data.with_suffix(".memory")
        self.image = self.memory / "image"
        for folder in self.data, self.memory:
            folder.mkdir()
        shell("mount", "-t", "tmpfs", "-o", "size=600m", "tmpfs", self.memory)
        shell("mkfs.ext4", "-q", "-m", "0", self.image, "512m")
        shell("mount", "-o", "loop", self.image, self.data)
        (self.data / "lost+found").rmdir()

    def fill(self, beneath: bool) -> None:
        with open((self.memory if beneath else self.data) / "filler", "wb", buffering=0) as filler:
            with contextlib.suppress(OSError):
                while True:
                    filler.write(bytes(1 << 16))

    def mend(self) -> None:
        """Unmounting drops whatever only the page cache had."""
        shell("umount", self.data)
        (self.memory / "filler").unlink(missing_ok=True)
        checked = subprocess.run(["e2fsck", "-fy", self.image], capture_output=True)
        kit.need(checked.returncode < 4, "the file system cannot be mended")
        shell("mount", "-o", "loop", self.image, self.data)
        (self.data / "filler").unlink(missing_ok=True)

    def remove(self) -> None:
        shell("umount", "--lazy", self.data, self.memory)


def bid(site: Cluster, amount: int) -> kit.Answer:
    token = site.token("ab"[amount % 2])
    return site.call("POST", BIDS, {"amount": amount, "kind": "exact"}, token, f"bid-{amount}")


def fail(site: Cluster, disks: list[Disk], amounts: Iterator[int], beneath: bool) -> None:
    def statuses() -> list[int]:
        found = (site.processes[name].poll() for name in site.ledgers)
        return [status for status in found if status is not None]

    what = "failing disks" if beneath else "full disks"
    answers = {amount: bid(site, amount) for amount in itertools.islice(amounts, 200)}
    for disk in disks:
        disk.fill(beneath)
    deadline = time.monotonic() + kit.HANG_SECONDS
    while len(statuses()) < 2 and time.monotonic() < deadline:
        amount = next(amounts)
        answers[amount] = bid(site, amount)
    expect(f"{what} stop most ledgers", len(statuses()) >= 2)
    expect("with the status", set(statuses()), {BROKEN})

    site.reboot(*site.ledgers)
    for disk in disks:
        disk.mend()
    site.start(*site.ledgers)
    site.wait_healthy()
    receipts = {amount: it for amount, it in answers.items() if it.status == 201}
    kit.need(len(receipts) >= 200, "too few receipts")
    expect("the price", site.state(1)["price"] >= max(receipts))
    changed = [amount for amount, it in receipts.items() if bid(site, amount) != it]
    expect(f"of {len(receipts)} receipts, those that changed after {what}", changed, [])


def drill(site: Cluster) -> None:
    kit.need(os.geteuid() == 0, "it needs root")
    with contextlib.ExitStack() as mounted:
        disks = [Disk(site.dir / name) for name in site.ledgers]
        for disk in disks:
            mounted.callback(disk.remove)
        site.found()
        site.sale()
        site.lot(1, ends_at="2099-01-01T00:00:00Z")
        amounts = itertools.count(1)
        for beneath in True, False:
            fail(site, disks, amounts, beneath)


if __name__ == "__main__":
    main(drill)
