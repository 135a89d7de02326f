"""The actions of the runs that are made for one machine, on which nodes share folders.

Each node has the hardware of hardware.py and two lanes, as on a machine with two cores.
"""

import json
import signal
import ssl
from functools import cached_property
from pathlib import Path
from secrets import token_hex

from .actions import STORM_RATE, Actions, run_command
from .crowd import crowd
from .hardware import Hardware, Switch
from .site import AUTHORITY, Site
from .timetable import ACCOUNTS, Timetable

STORM_PAGES = 300
SLOW_SYNC_MS = 450
ISSUER_KEY = "ca.key"
NEW_CERTIFICATE = "openssl req -x509 -noenc -newkey ec -pkeyopt ec_paramgen_curve:P-256".split()


def make_issuer(folder: Path) -> None:
    """It stands in for a public authority, and signs the certificates that clients see."""
    files = ["-out", folder / AUTHORITY, "-keyout", folder / ISSUER_KEY]
    run_command([*NEW_CERTIFICATE, "-subj", "/CN=drill", *files])


class OneMachineActions(Actions):
    def __init__(self, site: Site, timetable: Timetable, node: str, start: float = 0) -> None:
        super().__init__(site, node, start)
        self._timetable = timetable
        self._certificate = site.disk / f"{node}.pem"
        self._key = site.disk / f"{node}.key"

    @cached_property
    def _hardware(self) -> Hardware:
        return Hardware(self._data, self._site.work, self._site.witness / f"{self._node}.hardware")

    def _command(self, name: str) -> list[object]:
        line, kind = self._site.command(name), name.partition("-")[0]
        if kind == "ledger" and self._timetable.archives:
            line += ["--archive", self._site.disk / "archive"]
        if kind == ACCOUNTS:  # The tap drops the header that keeps ledgers announcing themselves.
            line += ["--ledger", ",".join(map(self._site.address, self._site.ledgers))]
        if kind in ("gateway", "broadcaster"):
            if not self._certificate.exists():
                self.renew_certificate()
            line += ["--lanes", 2, "--advertise", f"https://{self._site.address(name)}"]
            line += ["--tls-cert", self._certificate, "--tls-key", self._key]
        return [*self._hardware.prefix(), *line] if self._timetable.fails_hardware else line

    def authority(self) -> bytes:
        return self._site.secrets.with_name(AUTHORITY).read_bytes()

    def renew_certificate(self) -> None:
        self._site.disk.mkdir(exist_ok=True)
        issuer, key = map(self._site.secrets.with_name, (AUTHORITY, ISSUER_KEY))
        name = ["-subj", f"/CN={self._node}", "-addext", f"subjectAltName=IP:{self._site.host}"]
        files = ["-out", self._certificate, "-keyout", self._key, "-CA", issuer, "-CAkey", key]
        run_command([*NEW_CERTIFICATE, *name, "-addext", "basicConstraints=CA:FALSE", *files])

    def require_new_certificate(self) -> None:
        host, port = self._site.address(self._node).split(":")
        if ssl.get_server_certificate((host, int(port))) != self._certificate.read_text():
            raise RuntimeError("it serves its old certificate")

    def change_secret(self, entry: str) -> None:
        """`entry` is such as `old,new`."""
        file = self._site.secrets
        kept, lines = file.with_name("cluster-secrets"), file.read_text().splitlines()
        place = next(place for place, line in enumerate(lines) if line.startswith("cluster="))
        if not kept.exists():
            kept.write_text(json.dumps({"old": lines[place].partition("=")[2], "new": token_hex()}))
        values = json.loads(kept.read_text())
        lines[place] = f"cluster={','.join(values[which] for which in entry.split(','))}"
        file.write_text("\n".join(lines) + "\n")

    def freeze_disk(self) -> None:
        self._hardware.add(Switch.FROZEN, 1)

    def thaw_disk(self) -> None:
        self._hardware.add(Switch.FROZEN, -1)

    def fill_disk(self) -> None:
        self._hardware.add(Switch.FULL, 1)

    def free_disk(self) -> None:
        self._hardware.add(Switch.FULL, -1)

    def slow_disk(self, sign: float) -> None:
        self._hardware.add(Switch.SYNC_MS, int(sign) * SLOW_SYNC_MS)

    def ignore_syncs(self) -> None:
        self._hardware.add(Switch.LYING, 1)

    def shift_clock(self, seconds: float) -> None:
        self._hardware.add(Switch.CLOCK_S, int(seconds))

    def lose_power(self) -> str:
        self.kill()
        self.lose_witness()
        return f"{self._hardware.lose_unsynced()} writes undone"

    def stop(self) -> None:
        self._processes.kill(self._node, signal.SIGTERM)

    def shut_down(self) -> None:
        """As systemd and Kubernetes do it."""
        where = ["--listen", self._site.address(self._node), "--secrets", self._site.secrets]
        run_command([self._site.gavel, "leave", *where])
        self.stop()
        self.lose_witness()

    def drain(self, node: str) -> str:
        return run_command(self._site.operator("drain", node))

    def require_health(self) -> None:
        """An operator's script goes on to the next node only then."""
        run_command(self._site.operator("status", "--check"))

    def storm(
        self, seconds: float, begins: float, rate: int = STORM_RATE, scenario: str = "hot-lot"
    ) -> None:
        pages: list[object] = [
            "--broadcasters",
            ",".join(self._site.broadcaster_urls),
            "--clients",
            "pages",
        ]
        pages += ["--ca-file", self._site.work / AUTHORITY, "--watchers", STORM_PAGES]
        self._launch(scenario, seconds, begins, rate, pages)

    def crowd(self, size: float, *pauses: float) -> str:
        token = self._site.token_file.read_text().strip()
        urls = self._site.gateway_urls[0], self._site.broadcaster_urls[0]
        return crowd(*urls, token, int(size), [self._start + at for at in pauses])
