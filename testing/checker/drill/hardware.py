"""One node's disk and wall clock, which hardware.c stands in for, so that the machine's are spared.

A power cut undoes unsynced writes to files, but leaves the entries of folders alone.
"""

import fcntl
import struct
import subprocess
from collections.abc import Iterator
from contextlib import suppress
from enum import IntEnum
from pathlib import Path
from typing import NamedTuple

WORD, HEAD = struct.Struct("q"), struct.Struct("4q")
FS_IOC_GETVERSION = 0x80087601


class Switch(IntEnum):
    CLOCK_S = 0
    SYNC_MS = 1
    FROZEN = 2
    FULL = 3
    LYING = 4  # No sync counts, which shows that a lost receipt would be noticed.


class _Write(NamedTuple):
    noted_at: int
    at: int
    size: int  # The file's, before the write.
    replaced: bytes


def _unsynced(notes: bytes) -> list[_Write]:
    writes: list[_Write] = []
    place = 0
    while place + HEAD.size <= len(notes):
        kind, at, size, kept = HEAD.unpack_from(notes, place)
        replaced = notes[place + HEAD.size : place + HEAD.size + kept]
        if kind == ord("S"):
            writes = [write for write in writes if write.noted_at >= at]
        elif len(replaced) == kept:
            writes.append(_Write(place, at, size, replaced))
        place += HEAD.size + kept
    return writes


class Hardware:
    def __init__(self, data: Path, work: Path, memory: Path) -> None:
        self._data = data
        self._library = work / "hardware.so"
        self._switches = memory / "switches"
        self._notes = memory / "notes"

    def prefix(self) -> list[str]:
        """Goes before a command, to run it on this hardware."""
        if not self._library.exists():
            source = Path(__file__).with_suffix(".c")
            build = ["gcc", "-O2", "-Wall", "-Werror", "-shared", "-fPIC", "-o"]
            subprocess.run([*build, self._library, source], check=True)
            self._notes.mkdir(parents=True)
            self._switches.write_bytes(bytes(WORD.size * len(Switch)))
        names = {"SWITCHES": self._switches, "NOTES": self._notes, "DATA": f"{self._data}/"}
        settings = [f"HARDWARE_{name}={value}" for name, value in names.items()]
        return ["env", f"LD_PRELOAD={self._library}", *settings]

    def add(self, switch: Switch, amount: int) -> None:
        with self._switches.open("r+b", buffering=0) as file:
            (value,) = WORD.unpack_from(file.read(), WORD.size * switch)
            file.seek(WORD.size * switch)
            file.write(WORD.pack(value + amount))

    def _notes_by_file(self) -> Iterator[tuple[Path, Path]]:
        for path in filter(Path.is_file, self._data.rglob("*")):
            generation = 0  # Where the file system keeps none, as in hardware.c.
            with path.open("rb") as file, suppress(OSError):
                (generation,) = struct.unpack("I4x", fcntl.ioctl(file, FS_IOC_GETVERSION, bytes(8)))
            if (notes := self._notes / f"{path.stat().st_ino}-{generation}").exists():
                yield path, notes

    def lose_unsynced(self) -> int:
        """Once the node is dead. Returns how many writes it undid."""
        undone = 0
        for path, notes in self._notes_by_file():
            with path.open("r+b", buffering=0) as file:
                for write in reversed(_unsynced(notes.read_bytes())):
                    file.seek(write.at)
                    file.write(write.replaced)
                    file.truncate(write.size)
                    undone += 1
            notes.unlink()
        return undone
