"""The stand-in for a disk and a clock does to a real process what it says."""

import subprocess
import sys
import tempfile
import time
import unittest
from pathlib import Path

from drill.hardware import Hardware, Switch

WRITE = """
import os, sys
file = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT)
os.write(file, b"synced")
os.fdatasync(file)
os.pwrite(file, b"overwritten", 2)
"""


class StandIn(unittest.TestCase):
    def setUp(self) -> None:
        folder = Path(self.enterContext(tempfile.TemporaryDirectory())).resolve()
        (folder / "data").mkdir()
        self.file = folder / "data" / "file"
        self.hardware = Hardware(folder / "data", folder, folder / "memory")
        self.prefix = self.hardware.prefix()

    def run_on_it(self, program: str) -> str:
        command = [*self.prefix, sys.executable, "-c", program, str(self.file)]
        done = subprocess.run(command, capture_output=True, text=True)
        return done.stdout + done.stderr

    def test_a_power_cut_keeps_only_what_was_synced(self) -> None:
        self.run_on_it(WRITE)
        self.assertEqual(b"syoverwritten", self.file.read_bytes())
        self.assertEqual(1, self.hardware.lose_unsynced())
        self.assertEqual(b"synced", self.file.read_bytes())

    def test_a_lying_disk_keeps_nothing(self) -> None:
        self.hardware.add(Switch.LYING, 1)
        self.run_on_it(WRITE)
        self.hardware.lose_unsynced()
        self.assertEqual(b"", self.file.read_bytes())

    def test_a_full_disk(self) -> None:
        self.hardware.add(Switch.FULL, 1)
        self.assertIn("No space left", self.run_on_it(WRITE))

    def test_a_clock_that_is_a_day_behind(self) -> None:
        self.hardware.add(Switch.CLOCK_S, -86_400)
        shown = float(self.run_on_it("import time; print(time.time())"))
        self.assertAlmostEqual(time.time() - 86_400, shown, delta=3600)
